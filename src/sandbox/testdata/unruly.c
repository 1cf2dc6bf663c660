// A guest on the bare ABI that misbehaves to order. Each export's input ends with one letter and one number.

#include <stdint.h>
#include <wasm_simd128.h>

#define IMPORT(name) __attribute__((import_module("tallyhost"), import_name(#name)))
#define EXPORT(name) __attribute__((export_name(#name)))
#define NAMED __attribute__((noinline))

IMPORT(output) void output(const void* bytes, uint32_t size);
IMPORT(next_partition) uint32_t next_partition(void);
IMPORT(next_chunk) uint32_t next_chunk(uint32_t input, void* buffer, uint32_t size);
IMPORT(owns_int_key) uint32_t owns_int_key(uint32_t input, int64_t key);
IMPORT(owns_text_key) uint32_t owns_text_key(uint32_t input, const char* key, uint32_t size);
IMPORT(offer_rows) uint32_t offer_rows(const void* offer);
IMPORT(log) void log_line(const void* bytes, uint32_t size);
IMPORT(fail) void fail(uint32_t failure, const void* bytes, uint32_t size);

enum { kPage = 65536, kBufferBytes = 2048 * 8 + 1024 };

static _Alignas(64) char buffer[kBufferBytes];
static char input[256];
static volatile uint64_t counter = 7;
static volatile uint32_t zero;

EXPORT(_initialize) void initialize(void) { counter += 100; }
EXPORT(th_alloc) void* alloc(uint32_t size) { return size > sizeof(input) ? (void*)0xfffffff0 : input; }

// One route, GET /, and one stage that reads the int64 column c of the table t.
EXPORT(th_manifest) void manifest(void) {
  static const char bytes[] =
      "\4\1"
      "\1\2\3GET\1/"
      "\1\2\1s\1\2\1t\1\2\1c\1"
      "\1\2\1t\1\2\1c\1";
  output(bytes, sizeof(bytes) - 1);
}

static void answer(uint64_t value) { output(&value, sizeof(value)); }

NAMED void step(void) { ++counter; }

NAMED void pace(void) {
  for (;;) step();
}

NAMED void spin(void) {
  for (;;) {
  }
}

NAMED uint32_t recurse(uint32_t depth, int talk) {
  if (talk) output(0, 0);
  return zero ? 0 : recurse(depth + 1, talk) * 3 + zero;
}

NAMED void poke(uint32_t address) { *(volatile char*)address = 1; }
NAMED uint32_t divide(uint32_t number) { return number / zero; }
NAMED uint32_t twice(uint32_t number) { return number * 2; }

// Counts the non-zero bytes in new pages, then fills them.
static uint64_t grow_and_soil(uint32_t pages) {
  char* start = (char*)(__builtin_wasm_memory_grow(0, pages) * kPage);
  uint64_t seen = 0;
  for (uint32_t at = 0; at < pages * kPage; ++at) seen += start[at] != 0;
  __builtin_memset(start, 1, pages * kPage);
  return seen;
}

// A hash of the initial memory, taken before it writes to each page whose bit is set in `pages`.
static uint64_t hash_and_soil(uint32_t pages) {
  uint64_t hash = 0;
  for (uint32_t at = 1; at < 32 * 4096; ++at) {
    if (at - (uint32_t)input >= sizeof(input)) hash = hash * 31 + *(volatile char*)at;
  }
  for (uint32_t page = 0; page < 32; ++page) {
    if (pages >> page & 1) *(volatile char*)(page * 4096 + 2001) += 1;
  }
  return hash;
}

static uint64_t sum_rows(uint32_t work) {
  uint64_t sum = 0;
  while (next_partition()) {
    for (uint32_t rows; (rows = next_chunk(0, buffer, kBufferBytes)) != 0;) {
      for (uint32_t row = 0; row < rows; ++row) sum += ((const uint64_t*)buffer)[row];
    }
    for (uint32_t step = 0; step < work; ++step) counter = counter * 3 + 1;
  }
  return sum;
}

// Moves and fills `size` bytes at every small distance, and counts the bytes that differ from doing so one by one.
static uint64_t check_bulk_memory(uint32_t size) {
  volatile char* bytes = buffer;
  uint64_t wrong = 0;
  for (uint32_t to = 0; to <= 140; ++to) {
    for (uint32_t at = 0; at < size + 200; ++at) bytes[at] = (char)(at % 251);
    __builtin_memmove(buffer + to, buffer + 70, size);
    for (uint32_t at = 0; at < size + 200; ++at)
      wrong += bytes[at] != (char)((at - to < size ? at - to + 70 : at) % 251);
    __builtin_memset(buffer + to, 0xff, size);
    for (uint32_t at = 0; at < size + 200; ++at) wrong += bytes[at] != (char)(at - to < size ? 0xff : at % 251);
  }
  return wrong;
}

static void obey(char order, uint32_t number) {
  char* const past_end = (char*)(__builtin_wasm_memory_size(0) * kPage);
  uint32_t (*volatile function)(uint32_t) = twice;
  // clang-format off
  switch (order) {
    case 'a': return fail(number, "out of\nluck\xff", 12);
    case 'b': return answer(check_bulk_memory(number));
    case 'c': return answer(++counter);
    case 'd': return answer(divide(number));
    case 'e': return spin();
    case 'E': for (;;) output(0, 0);
    case 'f': return answer(function(number));
    case 'F': function = (uint32_t (*)(uint32_t))number; return answer(function(1));
    case 'g': return answer(grow_and_soil(number));
    case 'G': __builtin_wasm_memory_grow(0, number); return;
    case 'h': for (;;) __builtin_wasm_memory_grow(0, 16);
    case 'i': next_partition(); return answer(next_chunk(number, buffer, kBufferBytes));
    case 'j': next_partition(); return answer(next_chunk(0, (void*)number, kBufferBytes));
    case 'k': next_partition(); return answer(next_chunk(0, buffer, number));
    case 'K': return answer(next_chunk(0, buffer, kBufferBytes));
    case '1': return answer(offer_rows((void*)number));
    case '2': next_partition(); return answer(owns_int_key(number, -(1LL << 40)) + 2 * owns_int_key(number, 0));
    case '3': next_partition(); return answer(owns_text_key(0, "mine", number));
    case 'l': while (number-- > 0) log_line("hello", 5); return;
    case 'm': for (;;) __builtin_memset(buffer, (int)counter, kBufferBytes - zero);
    case 'n': for (;;) next_partition();
    case 'o': return output(buffer, number);
    case 'O': return output((void*)number, 2);
    case 'p': return poke(number);
    case 'q': return pace();
    case 'r': return answer(recurse(0, (int)number));
    case 's': return answer(sum_rows(number));
    case 'u': __builtin_trap();
    case 'v': return answer(wasm_i32x4_extract_lane(wasm_i32x4_mul(wasm_v128_load32_splat((void*)&counter), wasm_i32x4_splat((int)number)), 2));
    case 'w': return answer(hash_and_soil(number));
    case 'x': return poke((uint32_t)past_end + number);
    case 'y': return answer(*(volatile char*)(past_end + number));
    default: return;
  }
  // clang-format on
}

EXPORT(th_partition) void partition(uint32_t stage, const char* args, uint32_t size) {
  uint32_t number;
  __builtin_memcpy(&number, args + size - 4, 4);
  obey(args[size - 5], number);
}

// Outputs the request's body, which follows three empty strings, as its decision.
EXPORT(th_handle) void handle(uint32_t route, const char* request, uint32_t size) { output(request + 5, request[4]); }

EXPORT(th_reduce) void reduce(uint32_t stage, const char* reduction, uint32_t size) {
  partition(stage, reduction, size);
}
