th_service(witness_1 service/version_1.cc)
th_service(witness_2 service/version_2.cc)
