# Writes reader.zip, which Python can run, from the folder PACKAGE. Its __init__.py is empty, so that only the libraries
# that read files are needed, and not the client's.
file(REMOVE_RECURSE reader)
file(COPY ${PACKAGE} DESTINATION reader FILES_MATCHING PATTERN "*.py")
file(WRITE reader/dlvr/__init__.py "")
file(WRITE reader/__main__.py "from dlvr.serving import main\nmain()\n")
execute_process(COMMAND ${CMAKE_COMMAND} -E tar cf ../reader.zip --format=zip --mtime=2000-01-01 __main__.py dlvr
  WORKING_DIRECTORY reader COMMAND_ERROR_IS_FATAL ANY)
