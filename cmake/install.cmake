include(GNUInstallDirs)

# suvi finds suvi-switch in its own directory.
install(TARGETS suvi suvi-switch)
# The directory in which Debian's container runtimes look for plugins.
install(TARGETS suvi-cni DESTINATION lib/cni)
install(FILES README.md CHANGELOG.md TYPE DOC OPTIONAL)
install(DIRECTORY docs examples journal TYPE DOC PATTERN __pycache__ EXCLUDE
  REGEX "\\.(py|sh)$" PERMISSIONS
    OWNER_READ OWNER_WRITE OWNER_EXECUTE GROUP_READ GROUP_EXECUTE WORLD_READ WORLD_EXECUTE)

# The units name the program by its path, and the prefix is known only at installation.
foreach(unit suvi@.service suvi-cleanup@.service)
  install(CODE "
    get_filename_component(SUVI_PROGRAM
      \"\${CMAKE_INSTALL_PREFIX}/${CMAKE_INSTALL_BINDIR}/suvi\" ABSOLUTE)
    configure_file(\"${PROJECT_SOURCE_DIR}/packaging/${unit}.in\"
      \"${PROJECT_BINARY_DIR}/${unit}\" @ONLY)")
  install(FILES ${PROJECT_BINARY_DIR}/${unit} DESTINATION lib/systemd/system)
endforeach()

set(CPACK_GENERATOR DEB)
set(CPACK_STRIP_FILES ON)
set(CPACK_INSTALL_DEFAULT_DIRECTORY_PERMISSIONS
  OWNER_READ OWNER_WRITE OWNER_EXECUTE GROUP_READ GROUP_EXECUTE WORLD_READ WORLD_EXECUTE)
set(CPACK_PACKAGE_CONTACT "Suvi maintainers")
set(CPACK_PACKAGE_DESCRIPTION_SUMMARY "software datacenter fabric")
set(CPACK_DEBIAN_PACKAGE_DESCRIPTION
  "A Clos fabric of switch processes, with probe-driven flowlet load balancing
and in-order, lossless delivery.")
set(CPACK_DEBIAN_FILE_NAME DEB-DEFAULT)
set(CPACK_DEBIAN_PACKAGE_SECTION net)
set(CPACK_DEBIAN_PACKAGE_SHLIBDEPS ON)
# Network namespaces for real hosts are made with ip(8).
set(CPACK_DEBIAN_PACKAGE_DEPENDS iproute2)
set(CPACK_DEBIAN_PACKAGE_CONTROL_EXTRA
  ${PROJECT_SOURCE_DIR}/packaging/postinst ${PROJECT_SOURCE_DIR}/packaging/prerm)
set(CPACK_DEBIAN_PACKAGE_CONTROL_STRICT_PERMISSION ON)
include(CPack)
