#pragma once

#include <atomic>
#include <map>
#include <memory>
#include <mutex>
#include <vector>

#include "base/result.h"

namespace th {

// Signed requests to one bucket. The endpoint and the credentials are those of the process, as docs/backups.md lists
// them. Calls block, and are safe from any thread.
class S3Client {
 public:
  struct Request {
    const char* method = "GET";
    std::string key;  // Empty for the bucket.
    std::map<std::string, std::string> query;
    std::vector<std::string> headers;
    std::string_view body;
    bool is_ahead = false;    // Of its need, so it is not repeated.
    bool takes_part = false;  // Of a range: if the link breaks, the bytes that have come are a success.
  };

  struct Response {
    Bytes body;
    std::string etag;
    std::uint64_t size_bytes = 0;  // Of the whole object, also for HEAD or a range.
    bool is_range = false;         // And the answer names the size of the whole.
    bool was_repeated = false;
  };

  S3Client(std::string bucket, Duration patience) : bucket_(std::move(bucket)), patience_(patience) {}

  // Fails with Code::not_found for a missing object, Code::conflict for a condition that does not hold, and otherwise
  // with Code::io. No error shows a credential.
  Result<Response> send(const Request& request);
  // Whether some answer has shown that the bucket keeps versions.
  bool has_met_versions() const { return has_met_versions_; }

  // By all requests so far, also by those under way.
  std::uint64_t moved_bytes() const { return moved_bytes_; }
  std::string url_of(const std::string& key) const { return fmt::format("s3://{}/{}", bucket_, key); }

 private:
  using Handle = std::unique_ptr<void, void (*)(void*)>;

  Result<Response> send_once(const Request& request, void* curl);

  const std::string bucket_;
  const Duration patience_;
  std::atomic<bool> answered_ = false;
  std::atomic<std::uint64_t> moved_bytes_ = 0;
  std::mutex mutex_;
  std::vector<Handle> idle_;  // Each keeps its connection.
  std::atomic<bool> has_met_versions_ = false;
};

}  // namespace th
