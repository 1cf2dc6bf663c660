#define AUDIT_WIDE
#include "audit.cpp"
