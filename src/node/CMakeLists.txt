th_module(node DEPS th_api)
