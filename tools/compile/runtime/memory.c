// The guest's own copies of the C library's memory functions. With these it never leaves its own code, so it can be
// stopped at any instruction. Built freestanding, or the compiler would turn these loops into calls to themselves.

#include <stddef.h>
#include <stdint.h>

typedef uint32_t __attribute__((aligned(1), may_alias)) Bytes4;
typedef uint64_t __attribute__((aligned(1), may_alias)) Bytes8;
typedef char __attribute__((vector_size(16), aligned(1), may_alias)) Bytes16;
typedef char __attribute__((vector_size(32), aligned(1), may_alias)) Bytes32;

enum { kStringInstructionBytes = 2048 };

// Moves between one and two times the type's size. Both loads come first, so the ranges may overlap.
#define MOVE_ENDS(Type)                                           \
  do {                                                            \
    const Type head = *(const Type*)from;                         \
    const Type tail = *(const Type*)(from + size - sizeof(Type)); \
    *(Type*)to = head;                                            \
    *(Type*)(to + size - sizeof(Type)) = tail;                    \
  } while (0)

static inline void move_short(char* to, const char* from, size_t size) {
  if (size >= 32) {
    MOVE_ENDS(Bytes32);
  } else if (size >= 16) {
    MOVE_ENDS(Bytes16);
  } else if (size >= 8) {
    MOVE_ENDS(Bytes8);
  } else if (size >= 4) {
    MOVE_ENDS(Bytes4);
  } else if (size > 0) {
    const char middle = from[size / 2];
    MOVE_ENDS(char);
    to[size / 2] = middle;
  }
}

void* memmove(void* destination, const void* source, size_t size) {
  char* to = destination;
  const char* from = source;
  if (size <= 64) {
    move_short(to, from, size);
  } else if ((uintptr_t)to - (uintptr_t)from < size) {
    const Bytes32 head = *(const Bytes32*)from;
    for (; size > 32; size -= 32) *(Bytes32*)(to + size - 32) = *(const Bytes32*)(from + size - 32);
    *(Bytes32*)to = head;
  } else {
    const Bytes32 tail = *(const Bytes32*)(from + size - 32);
    for (size_t at = 0; at + 32 < size; at += 32) *(Bytes32*)(to + at) = *(const Bytes32*)(from + at);
    *(Bytes32*)(to + size - 32) = tail;
  }
  return destination;
}

void* memcpy(void* to, const void* from, size_t size) __attribute__((alias("memmove")));

void* memset(void* destination, int value, size_t size) {
  char* to = destination;
  const Bytes32 pattern = (Bytes32){0} + (char)value;
  if (size <= 32) {
    move_short(to, (const char*)&pattern, size);
  } else if (size < kStringInstructionBytes) {
    for (size_t at = 0; at + 32 < size; at += 32) *(Bytes32*)(to + at) = pattern;
    *(Bytes32*)(to + size - 32) = pattern;
  } else {
    __asm__ volatile("rep stosb" : "+D"(to), "+c"(size) : "a"(value) : "memory");
  }
  return destination;
}

int memcmp(const void* left, const void* right, size_t size) {
  const unsigned char* a = left;
  const unsigned char* b = right;
  for (size_t at = 0; at < size; ++at) {
    if (a[at] != b[at]) return a[at] - b[at];
  }
  return 0;
}
