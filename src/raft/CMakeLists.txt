th_module(raft DEPS th_base absl::inlined_vector absl::function_ref)
