find_package(tomlplusplus REQUIRED)
dlvr_folder(node USES net LINKS tomlplusplus::tomlplusplus)
