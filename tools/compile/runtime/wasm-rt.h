#pragma once

// All that wasm2c's output needs before it, in place of its stock runtime and of the C library.

#include <stdbool.h>
#include <stddef.h>
#include <stdint.h>

#include "native_abi.h"
#include "native_turns.h"

#define WASM_RT_MEMCHECK_GUARD_PAGES 1

#define LIKELY(x) __builtin_expect(!!(x), 1)
#define UNLIKELY(x) __builtin_expect(!!(x), 0)
#define assert(x) ((void)0)

#define NAN __builtin_nanf("")
#define INFINITY __builtin_inff()
#define isnan __builtin_isnan
#define signbit __builtin_signbit
#define ceil __builtin_ceil
#define ceilf __builtin_ceilf
#define copysign __builtin_copysign
#define copysignf __builtin_copysignf
#define fabs __builtin_fabs
#define fabsf __builtin_fabsf
#define floor __builtin_floor
#define floorf __builtin_floorf
#define nearbyint __builtin_nearbyint
#define nearbyintf __builtin_nearbyintf
#define sqrt __builtin_sqrt
#define sqrtf __builtin_sqrtf
#define trunc __builtin_trunc
#define truncf __builtin_truncf
#define wasm_rt_memcpy __builtin_memcpy

void* memcpy(void* to, const void* from, size_t size);
void* memmove(void* to, const void* from, size_t size);
void* memset(void* to, int value, size_t size);
int memcmp(const void* left, const void* right, size_t size);

enum {
  WASM_RT_TRAP_OOB = TH_TRAP_OOB,
  WASM_RT_TRAP_INT_OVERFLOW = TH_TRAP_INT_OVERFLOW,
  WASM_RT_TRAP_DIV_BY_ZERO = TH_TRAP_DIV_BY_ZERO,
  WASM_RT_TRAP_INVALID_CONVERSION = TH_TRAP_INVALID_CONVERSION,
  WASM_RT_TRAP_UNREACHABLE = TH_TRAP_UNREACHABLE,
  WASM_RT_TRAP_CALL_INDIRECT = TH_TRAP_CALL_INDIRECT,
};

enum { WASM_RT_I32, WASM_RT_I64, WASM_RT_F32, WASM_RT_F64, WASM_RT_V128, WASM_RT_FUNCREF, WASM_RT_EXTERNREF };

typedef void (*wasm_rt_function_ptr_t)(void);
typedef const char* wasm_rt_func_type_t;
typedef void* wasm_rt_externref_t;

typedef struct {
  void* fn;
} wasm_rt_tailcallee_t;

typedef struct {
  wasm_rt_func_type_t func_type;
  wasm_rt_function_ptr_t func;
  wasm_rt_tailcallee_t func_tailcallee;
  void* module_instance;
} wasm_rt_funcref_t;

#define wasm_rt_funcref_null_value ((wasm_rt_funcref_t){0})
#define wasm_rt_externref_null_value ((wasm_rt_externref_t)0)

typedef struct {
  uint64_t pages;
  uint64_t max_pages;
  uint64_t size;
} wasm_rt_memory_t;

typedef struct {
  wasm_rt_funcref_t* data;
  uint32_t size;
} wasm_rt_funcref_table_t;

typedef struct {
  wasm_rt_externref_t* data;
  uint32_t size;
} wasm_rt_externref_table_t;

__attribute__((always_inline, noreturn)) static inline void wasm_rt_trap(int trap) {
  __asm__ volatile("ud2" : : "a"(trap));
  __builtin_unreachable();
}

void wasm_rt_allocate_memory(wasm_rt_memory_t* memory, uint64_t pages, uint64_t max_pages, bool is64,
                             uint32_t page_bytes);
uint64_t wasm_rt_grow_memory(wasm_rt_memory_t* memory, uint64_t pages);
void wasm_rt_allocate_funcref_table(wasm_rt_funcref_table_t* table, uint32_t size, uint32_t max_size);
#define wasm_rt_free_memory(memory) ((void)0)
#define wasm_rt_free_funcref_table(table) ((void)0)

#define TH_INSTANCE_OF(memory) ((uint8_t*)(memory) - offsetof(w2c_g, w2c_memory))
#define TH_CONTROL_OF(instance) \
  ((struct ThControl*)((uint8_t*)(instance) + TH_GLOBALS_BELOW_MEMORY - TH_CONTROL_BELOW_MEMORY))
#define TH_ADDRESS(memory, address) (TH_INSTANCE_OF(memory) + TH_GLOBALS_BELOW_MEMORY + (address))

// All instances share one table, so a call through it passes the caller's instance, not the recorded one.
#define TH_CALL_INDIRECT(table, type, index, recorded, ...) ((type)table.data[index].func)(instance, ##__VA_ARGS__)
