#pragma once

#include "cli/load/source_plan.h"

namespace th::load {

// A rescue may lose a source's record and leave most of its rows. So this searches the table for some rows of each new
// source, and refuses its file if they are there under an id that no record has. With --resend, the source gets that
// id.
Result<> check_lost_records(Client& client, const RemoteTable& table, std::span<const NamedFile> files,
                            const Choices& choices, SourcePlan& plan);

}  // namespace th::load
