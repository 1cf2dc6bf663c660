# Adds a rule that compiles the service `wasm` to `output`, as a deploy would. List `output` among a target's sources.
function(th_compile_native wasm output)
  add_custom_command(OUTPUT ${output} COMMAND tallyhost-compile ${wasm} ${output} DEPENDS tallyhost-compile ${wasm} ${ARGN}
                     COMMENT "Compiling ${wasm} to native code" VERBATIM)
endfunction()
