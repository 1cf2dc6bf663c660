th_module(node DEPS th_api TEST_DEPS th_fake)
th_fuzzer(wire th_node th_fake)
