#pragma once

#include <span>

namespace th::parquet_text {

// Writes a Parquet file to standard output, for `tallyhost export`. It throws what goes wrong.
//
// Each column has five arguments: its name, its type as a schema spells it, a precision, a scale, and `nullable` or
// `required`. Standard input has some rows of each column in turn, over and over. Those are lists, each after its
// length in 64 bits:
//   16 bits a row     1 if it has a value, and 0 if not. The list is empty if all have one
//   64 bits a value   the integer, the bits of the float, or the number of the text
//   32 bits a text    its length. Only a column of strings has this list and the next
//   bytes             the texts
void write_file(std::span<char*> arguments);

}  // namespace th::parquet_text
