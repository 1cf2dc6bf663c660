#pragma once

// Code that runs in a signal handler is not instrumented, and calls nothing that a sanitizer wraps.
#define TH_IN_HANDLER __attribute__((disable_sanitizer_instrumentation, no_sanitize("undefined", "coverage")))
