th_module(deploy DEPS th_cluster th_sandbox TEST_DEPS th_fake)
