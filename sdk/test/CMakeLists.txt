add_compile_options(-Wno-pass-failed)
th_module(sdk DEPS th_partial)
th_fuzzer(arguments th_sdk)
