th_service(risk risk/risk.cc)
th_service(payments payments/payments.cc)
th_service(sensors sensors/sensors.cc)

set(risk_native ${CMAKE_CURRENT_BINARY_DIR}/risk.so)
th_compile_native(${CMAKE_BINARY_DIR}/services/risk.wasm ${risk_native} risk_wasm)
add_executable(risk_bench EXCLUDE_FROM_ALL risk_bench.cc ${risk_native})
target_link_libraries(risk_bench PRIVATE th_partial th_sandbox)
target_compile_definitions(risk_bench PRIVATE TH_RISK_NATIVE="${risk_native}")

add_executable(order_bench EXCLUDE_FROM_ALL order_bench.cc ${risk_native})
target_link_libraries(order_bench PRIVATE th_shard th_fake)
target_compile_definitions(order_bench PRIVATE TH_RISK_NATIVE="${risk_native}")
