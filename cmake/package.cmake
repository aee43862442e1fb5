# `cmake --install build` installs the program, its systemd unit and the Python client. `scripts/build package` makes a
# .deb of them.
install(FILES deploy/dlvr@.service deploy/lent.slice DESTINATION lib/systemd/system)
install(FILES deploy/holder-yields.conf DESTINATION lib/systemd/system/dlvr@holder.service.d)
install(FILES deploy/modules.conf DESTINATION lib/modules-load.d RENAME dlvr.conf)
install(FILES deploy/holder.toml DESTINATION share/doc/dlvr/examples)
install(DIRECTORY python/dlvr DESTINATION lib/python3/dist-packages
  FILES_MATCHING PATTERN *.py PATTERN py.typed PATTERN __pycache__ EXCLUDE)

set(CPACK_GENERATOR DEB)
set(CPACK_STRIP_FILES ON)
set(CPACK_PACKAGE_CONTACT "The dlvr developers")
set(CPACK_PACKAGE_DESCRIPTION_SUMMARY "Deadline-bound distributed volume renderer")
set(CPACK_PACKAGE_DESCRIPTION "The best picture of a huge remote volume that a time limit allows.")
set(CPACK_DEBIAN_FILE_NAME DEB-DEFAULT)
set(CPACK_DEBIAN_PACKAGE_SECTION science)
set(CPACK_DEBIAN_PACKAGE_SHLIBDEPS ON)
set(CPACK_DEBIAN_PACKAGE_DEPENDS "python3-h5py, python3-numpy, python3-pil, python3-tqdm, python3-websocket")
set(CPACK_DEBIAN_PACKAGE_RECOMMENDS python3-matplotlib)
set(CPACK_DEBIAN_PACKAGE_SUGGESTS
  "etcd-server, etcd-client, python3-astropy, python3-netcdf4, python3-vtk9, python3-yt, python3-zarr")
set(CPACK_DEBIAN_PACKAGE_CONTROL_EXTRA ${PROJECT_SOURCE_DIR}/deploy/postinst ${PROJECT_SOURCE_DIR}/deploy/prerm)
include(CPack)
