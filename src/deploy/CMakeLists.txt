th_module(deploy DEPS th_cluster th_rows th_sandbox TEST_DEPS th_fake unruly_guest)
