# Writes reader.zip, which Python can run, from the folder PACKAGE. Its first argument is the module to run. Its
# __init__.py is empty, so that only that module's libraries are needed.
file(REMOVE_RECURSE reader)
file(COPY ${PACKAGE} DESTINATION reader FILES_MATCHING PATTERN "*.py")
file(WRITE reader/dlvr/__init__.py "")
file(WRITE reader/__main__.py [[
import importlib
import sys

sys.exit(importlib.import_module(sys.argv.pop(1)).main())
]])
execute_process(COMMAND ${CMAKE_COMMAND} -E tar cf ../reader.zip --format=zip --mtime=2000-01-01 __main__.py dlvr
  WORKING_DIRECTORY reader COMMAND_ERROR_IS_FATAL ANY)
