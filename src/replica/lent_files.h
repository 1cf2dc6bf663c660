#pragma once

#include "env/files.h"

namespace th::replica {

// A file to read that takes a descriptor only during each call. If it cannot be opened then, the call fails with
// Code::unavailable, which says nothing about the replica's health.
std::shared_ptr<File> lend_by_name(FileSystem& disk, std::string path);

}  // namespace th::replica
