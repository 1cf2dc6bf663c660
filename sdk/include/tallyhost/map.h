#pragma once

#include "tallyhost/detail/keyed_values.h"

namespace tallyhost {

// A fast hash map that keeps the order of insertion. A key is a number, time, decimal, string, optional or tuple of
// these. References to its keys and values last until it is cleared or destroyed.
template <class Key, class Value>
class Map : public detail::KeyedValues<Key, Value> {};

}  // namespace tallyhost
