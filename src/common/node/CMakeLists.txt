find_package(tomlplusplus REQUIRED)
dlvr_folder(node USES net http LINKS tomlplusplus::tomlplusplus)
