suvi_add_module(report suvi_check)

# The page's files and the system's Chart.js become one string constant.
find_file(CHART_JS chart.min.js PATHS /usr/share/javascript/chart.js REQUIRED)
set(scripts page/common.js page/causes.js page/tables.js page/charts.js page/heat_map.js page/page.js)
set_property(DIRECTORY APPEND PROPERTY CMAKE_CONFIGURE_DEPENDS
  ${CHART_JS} page/page.html page/page.css ${scripts})
file(READ ${CHART_JS} chart_js)
file(READ page/page.css page_css)
foreach(script ${scripts})
  file(READ ${script} text)
  string(APPEND page_js "${text}\n")
endforeach()
file(READ page/page.html page_html)
string(CONFIGURE "${page_html}" page @ONLY)
file(CONFIGURE OUTPUT page_template.inc CONTENT "R\"suvi_page(@page@)suvi_page\"" @ONLY)
target_include_directories(suvi_report PRIVATE ${CMAKE_CURRENT_BINARY_DIR})
