th_module(fake DEPS th_env)
