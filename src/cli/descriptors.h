#pragma once

#include "os/disk/posix_files.h"

namespace th {

struct Pipe {
  // It holds 1 MiB if the system allows that.
  static Result<Pipe> make();

  Descriptor reader;
  Descriptor writer;
};

// A file without a name in TMPDIR.
Result<Descriptor> make_temporary_file();
// `title` is for an error.
Result<> write_fully(const Descriptor& file, std::string_view bytes, std::string_view title);

}  // namespace th
