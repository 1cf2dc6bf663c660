#pragma once

#include <functional>

#include "api/backup_protocol.h"
#include "base/codec.h"
#include "catalog/catalog.h"
#include "cli/client.h"
#include "env/object_store.h"
#include "replica/state_machine.h"

namespace th::archive {
struct Image;
}

// What `backup` and `restore` share. docs/internals/formats/backup.md describes the folder.
namespace th::backup {

inline constexpr Duration kRequestTimeout = 8s;

// Written last, so a folder without it is unfinished.
struct Index {
  std::string id;
  std::int64_t time_us = 0;  // Of the cut. Up to format 7, which has none, of the start.
  Catalog catalog;
  std::vector<Checkpoint> groups;  // By GroupId. The catalog's is empty.
  std::vector<LogIndex> began;     // By GroupId: how far each log was committed at the start. Only in format 4.
  Epoch cut;
  std::vector<std::string> segments;  // The entries between the partitions' checkpoints and the cut.

  archive::Image image() const;
};

Result<Index> read_index(ObjectStore& folder);
// Whether its index, which can be read, is from a release before 0.3.0.
bool is_before_format_4(ObjectStore& folder);
Result<> write_index(ObjectStore& folder, const Index& index);

std::string group_folder(GroupId group);

// As many snapshots as a node lends to backups at a time.
inline constexpr unsigned kThreads = 4;
// Runs `work` on each of those, with a client of its own and its number.
Result<> on_threads(const ClientOptions& options, const std::function<Result<>(Client&, unsigned)>& work);

// Runs `work` for the groups from `first` up to `end`, on those threads. Stops at an error.
Result<> for_each_group(const ClientOptions& options, GroupId first, GroupId end,
                        const std::function<Result<>(Client&, GroupId)>& work);

template <class Body>
Result<Body> decode_sealed(std::string_view subject, const Result<HttpResponse>& response) {
  if (!response) return std::unexpected(response.error());
  return decode<Body>(TH_TRY(unseal_body(subject, response->body)));
}

// Tries again after retryable errors, until they have gone on for a minute. An attempt that sets `advanced` before it
// fails starts that minute again.
Result<> persist(const std::function<Result<>()>& attempt, bool* advanced = nullptr);

// Sends the request until it gets a sealed answer.
template <class Body>
Result<Body> fetch_sealed(Client& client, const HttpRequest& request, std::string_view subject) {
  Body body;
  TH_TRY(persist([&]() -> Result<> {
    body = TH_TRY(decode_sealed<Body>(subject, client.send(request, kRequestTimeout)));
    return {};
  }));
  return body;
}

}  // namespace th::backup
