th_module(node DEPS th_api)
th_fuzzer(wire th_node th_fake)
