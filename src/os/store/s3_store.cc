#include "os/store/s3_store.h"

#include <absl/strings/ascii.h>
#include <absl/strings/escaping.h>
#include <openssl/evp.h>

#include <algorithm>
#include <deque>
#include <future>
#include <pugixml.hpp>
#include <sstream>

#include "base/check.h"
#include "os/net/secret.h"
#include "os/store/s3_client.h"

namespace th {
namespace {

constexpr std::uint64_t kPartBytes = 16_MiB;  // What a failed request repeats. S3 takes 10,000 parts.
constexpr std::size_t kKeysOfADelete = 1000;  // S3's limit.
constexpr std::uint64_t kAheadBytes = 3_MiB;  // Of each object that is read ahead.

std::string text_of(const pugi::xml_document& document) {
  std::ostringstream text;
  document.save(text, "", pugi::format_raw);
  return std::move(text).str();
}

std::string md5_header(std::string_view body) {
  std::string sum(16, '\0');
  TH_CHECK(EVP_Digest(body.data(), body.size(), reinterpret_cast<unsigned char*>(sum.data()), nullptr, EVP_md5(),
                      nullptr) == 1);
  return "Content-MD5: " + absl::Base64Escape(sum);
}

// A read fails if the object has been replaced since it was opened.
class S3File final : public File {
 public:
  S3File(std::shared_ptr<S3Client> client, std::string key, S3Client::Response head)
      : client_(std::move(client)), key_(std::move(key)), head_(std::move(head)) {}

  Result<std::uint64_t> size() const override { return head_.size_bytes; }

  Result<> read(std::uint64_t offset, std::span<char> out) const override {
    if (out.empty()) return {};
    Bytes body;
    if (offset < head_.size_bytes) {
      const std::string range = fmt::format("Range: bytes={}-{}", offset, offset + out.size() - 1);
      body = TH_TRY(client_->send({.key = key_, .headers = {range, "If-Match: " + head_.etag}})).body;
    }
    if (body.size() != out.size()) return fail(Code::corrupt, "short_read", "{} ends early", client_->url_of(key_));
    std::ranges::copy(body, out.begin());
    return {};
  }

  Result<> write(std::uint64_t /*offset*/, std::string_view /*bytes*/) override { return read_only(); }
  Result<> truncate(std::uint64_t /*size_bytes*/) override { return read_only(); }
  Result<> sync() override { return read_only(); }

 private:
  Result<> read_only() const { return fail(Code::io, "read_only", "{} is open for reading", client_->url_of(key_)); }

  const std::shared_ptr<S3Client> client_;
  const std::string key_;
  const S3Client::Response head_;
};

class S3Store final : public ExternalStore {
 public:
  // The prefix is empty, or ends with a slash.
  S3Store(std::shared_ptr<S3Client> client, std::string prefix)
      : client_(std::move(client)), prefix_(std::move(prefix)) {}

  Result<Bytes> get(const std::string& name) override { return TH_TRY(client_->send({.key = prefix_ + name})).body; }

  std::uint64_t moved_bytes() const override { return client_->moved_bytes(); }

  Fn<Result<Bytes>()> get_in_order(std::vector<std::string> names) override {
    using Coming = std::deque<std::future<Result<S3Client::Response>>>;
    return [this, names = std::move(names), asked = 0UZ, coming = Coming()]() mutable -> Result<Bytes> {
      for (; asked < names.size() && coming.size() < kReadsAtOnce; ++asked)
        coming.push_back(begin_to_get(prefix_ + names[asked]));
      const std::string key = prefix_ + names.at(asked - coming.size());
      Result<S3Client::Response> beginning = coming.front().get();
      coming.pop_front();
      // One at a time: if all started over together, none might be whole when the link breaks again.
      if (!beginning && beginning.error().code == Code::io) beginning = client_->send(first_range_of(key));
      return get_rest(key, TH_TRY(std::move(beginning)));
    };
  }

  Result<std::shared_ptr<File>> open(const std::string& name) override {
    S3Client::Response head = TH_TRY(client_->send({"HEAD", prefix_ + name}));
    return std::make_shared<S3File>(client_, prefix_ + name, std::move(head));
  }

  Result<> put(const std::string& name, std::string_view bytes) override {
    const std::string key = prefix_ + name;
    if (bytes.size() <= kPartBytes) return run({.method = "PUT", .key = key, .body = bytes});
    pugi::xml_document answer;
    const std::string upload =
        TH_TRY(ask({"POST", key, {{"uploads", ""}}}, "InitiateMultipartUploadResult", answer)).child_value("UploadId");
    Result<> stored = put_parts(key, upload, bytes);
    if (!stored) std::ignore = run({"DELETE", key, {{"uploadId", upload}}});
    return stored;
  }

  Result<bool> replace(const std::string& name, std::string_view bytes) override {
    return !TH_TRY(client_->send({.method = "PUT", .key = prefix_ + name, .body = bytes})).was_repeated;
  }

  Result<std::vector<std::string>> list(const std::string& folder) override {
    std::vector<std::string> names;
    for (const Object& found : TH_TRY(search(folder, /*deep=*/false))) {
      const std::string rest = found.name.substr(folder.empty() ? 0 : folder.size() + 1);
      if (!rest.empty()) names.push_back(rest.substr(0, rest.find('/')));
    }
    std::ranges::sort(names);
    names.erase(std::ranges::unique(names).begin(), names.end());
    return names;
  }

  Result<std::vector<Object>> list_all(const std::string& folder) override {
    std::vector<Object> objects = TH_TRY(search(folder, /*deep=*/true));
    std::erase_if(objects, [](const Object& one) {
      return one.name.empty() || one.name.ends_with('/');
    });  // Consoles mark folders so.
    std::ranges::sort(objects, {}, &Object::name);
    return objects;
  }

  Result<> remove(const std::string& name) override {
    std::vector<Version> objects;
    for (const Object& object : TH_TRY(search(name, /*deep=*/true))) objects.push_back({prefix_ + object.name});
    TH_TRY(remove_all(objects));
    return name.empty() ? Result<>() : run({"DELETE", prefix_ + name});
  }

  // The markers of deletions stay, as they hold only names. A page goes once the next has been listed, since that is
  // found by the page's last version.
  Result<> remove_old_versions() override {
    if (!client_->has_met_versions()) return {};
    S3Client::Request request{.query = {{"versions", ""}, {"prefix", prefix_}}};
    for (std::vector<Version> old;;) {
      pugi::xml_document document;
      Result<pugi::xml_node> listed = ask(request, "ListVersionsResult", document);
      if (!listed && listed.error().reason == kS3Forbids)
        listed.error().detail += "; a purge of a versioned bucket needs s3:ListBucketVersions";
      const pugi::xml_node page = TH_TRY(listed);
      TH_TRY(remove_all(std::exchange(old, {})));
      for (const pugi::xml_node version : page.children("Version")) {
        if (!version.child("IsLatest").text().as_bool(true))
          old.push_back({version.child_value("Key"), version.child_value("VersionId")});
      }
      if (!page.child("IsTruncated").text().as_bool()) return remove_all(old);
      const auto asked = request.query;
      request.query["key-marker"] = page.child_value("NextKeyMarker");
      request.query["version-id-marker"] = page.child_value("NextVersionIdMarker");
      if (request.query == asked) return strange_answer();
    }
  }

  // It lists the uploads of the whole bucket, since MinIO takes a prefix for a whole key.
  Result<> remove_unfinished(const std::string& folder, const Choice& is_old) override {
    const std::string start = prefix_ + folder + "/";
    S3Client::Request request{.query = {{"uploads", ""}}};
    for (;;) {
      pugi::xml_document document;
      Result<pugi::xml_node> listed = ask(request, "ListMultipartUploadsResult", document);
      if (!listed && listed.error().reason == kS3Forbids)
        listed.error().detail += "; a purge needs s3:ListBucketMultipartUploads";
      const pugi::xml_node page = TH_TRY(listed);
      for (const pugi::xml_node upload : page.children("Upload")) {
        const std::string key = upload.child_value("Key");
        if (!key.starts_with(start) || !is_old(key.substr(start.size(), key.find('/', start.size()) - start.size())))
          continue;
        Result<> aborted = run({"DELETE", key, {{"uploadId", upload.child_value("UploadId")}}});
        if (!aborted && aborted.error().code != Code::not_found) return aborted;
      }
      if (!page.child("IsTruncated").text().as_bool()) return {};
      const auto asked = request.query;
      request.query["key-marker"] = page.child_value("NextKeyMarker");
      request.query["upload-id-marker"] = page.child_value("NextUploadIdMarker");
      if (request.query == asked) return strange_answer();
    }
  }

  Result<> claim(const std::string& folder) override {
    if (TH_TRY(list("")).empty()) {
      const std::string name = folder + "/_claim";
      const std::string own = make_secret();
      Result<> claimed = run({"PUT", prefix_ + name, {}, {"If-None-Match: *"}, own});
      if (claimed || claimed.error().code != Code::conflict) return claimed;
      if (TH_TRY(get(name)) == own) return {};  // The answer to an earlier attempt was lost.
    }
    return fail(Code::conflict, "not_empty", "{} exists", client_->url_of(prefix_));
  }

 private:
  struct Version {
    std::string key;
    std::string id;  // Empty for the object as such.
  };

  static S3Client::Request first_range_of(const std::string& key) {
    return {.key = key, .headers = {fmt::format("Range: bytes=0-{}", kAheadBytes)}, .takes_part = true};
  }

  std::future<Result<S3Client::Response>> begin_to_get(const std::string& key) {
    if (const std::scoped_lock lock(mutex_); unfinished_key_ == key) {
      unfinished_key_.clear();
      std::promise<Result<S3Client::Response>> kept;
      kept.set_value(std::exchange(unfinished_, {}));
      return kept.get_future();
    }
    S3Client::Request request = first_range_of(key);
    request.is_ahead = true;
    return std::async(std::launch::async, &S3Client::send, client_, request);
  }

  // An object may be larger than what the link carries between two breaks, so no byte of it is fetched twice.
  Result<Bytes> get_rest(const std::string& key, S3Client::Response object) {
    if (!object.is_range && object.body.size() == kAheadBytes + 1) return TH_TRY(client_->send({.key = key})).body;
    while (object.is_range && object.body.size() < object.size_bytes) {
      const std::string range = fmt::format("Range: bytes={}-", object.body.size());
      Result<S3Client::Response> part =
          client_->send({.key = key, .headers = {range, "If-Match: " + object.etag}, .takes_part = true});
      if (!part && part.error().code != Code::io) return std::unexpected(part.error());
      if (!part) {
        const std::scoped_lock lock(mutex_);
        unfinished_key_ = key;
        unfinished_ = std::move(object);
        return std::unexpected(part.error());
      }
      if (!part->is_range || part->body.empty()) return strange_answer();
      object.body = std::move(part->body.insert(0, object.body));
    }
    return std::move(object.body);
  }

  Result<> remove_all(const std::vector<Version>& versions) {
    for (std::size_t first = 0; first < versions.size(); first += kKeysOfADelete) {
      pugi::xml_document document;
      pugi::xml_node keys = document.append_child("Delete");
      keys.append_child("Quiet").text() = true;
      for (std::size_t at = first; at < std::min(first + kKeysOfADelete, versions.size()); ++at) {
        pugi::xml_node object = keys.append_child("Object");
        object.append_child("Key").text() = versions[at].key.c_str();
        if (!versions[at].id.empty()) object.append_child("VersionId").text() = versions[at].id.c_str();
      }
      const std::string body = text_of(document);
      TH_TRY(confirm({"POST", "", {{"delete", ""}}, {md5_header(body)}, body}, "DeleteResult"));
    }
    return {};
  }

  Result<> run(const S3Client::Request& request) {
    std::ignore = TH_TRY(client_->send(request));
    return {};
  }

  // S3 sends the status of a POST before it does the work, so only the answer's body tells that it was done.
  Result<> confirm(const S3Client::Request& request, const char* root) {
    pugi::xml_document answer;
    std::ignore = TH_TRY(ask(request, root, answer));
    return {};
  }

  // Returns the answer's root, which lives in `document`.
  Result<pugi::xml_node> ask(const S3Client::Request& request, const char* root, pugi::xml_document& document) {
    const Bytes body = TH_TRY(client_->send(request)).body;
    if (document.load_buffer(body.data(), body.size()) && !document.child(root).empty()) return document.child(root);
    return strange_answer();
  }

  std::unexpected<Error> strange_answer() const {
    return fail(Code::io, "s3", "the answer for {} is cut short, or is not that of S3; check AWS_ENDPOINT_URL",
                client_->url_of(prefix_));
  }

  Result<> put_parts(const std::string& key, const std::string& upload, std::string_view bytes) {
    pugi::xml_document document;
    pugi::xml_node parts = document.append_child("CompleteMultipartUpload");
    for (std::size_t at = 0; at < bytes.size(); at += kPartBytes) {
      const std::string number = std::to_string((at / kPartBytes) + 1);
      const std::string etag =
          TH_TRY(client_->send(
                     {"PUT", key, {{"partNumber", number}, {"uploadId", upload}}, {}, bytes.substr(at, kPartBytes)}))
              .etag;
      pugi::xml_node part = parts.append_child("Part");
      part.append_child("PartNumber").text() = number.c_str();
      part.append_child("ETag").text() = etag.c_str();
    }
    return confirm({"POST", key, {{"uploadId", upload}}, {}, text_of(document)}, "CompleteMultipartUploadResult");
  }

  // Unless it is deep, a folder stands for its objects, and ends with a slash.
  Result<std::vector<Object>> search(const std::string& folder, bool deep) {
    const std::string start = folder.empty() ? prefix_ : prefix_ + folder + "/";
    S3Client::Request request{.query = {{"list-type", "2"}, {"prefix", start}}};
    if (!deep) request.query["delimiter"] = "/";
    std::vector<Object> found;
    for (bool has_more = true; has_more;) {
      pugi::xml_document document;
      const pugi::xml_node page = TH_TRY(ask(request, "ListBucketResult", document));
      for (const auto& [list, field] : {std::pair("Contents", "Key"), std::pair("CommonPrefixes", "Prefix")}) {
        for (const pugi::xml_node entry : page.children(list)) {
          const std::string key = entry.child_value(field);
          if (!key.starts_with(start)) return strange_answer();
          found.push_back({key.substr(prefix_.size()), entry.child("Size").text().as_ullong()});
        }
      }
      has_more = page.child("IsTruncated").text().as_bool();
      const std::string next = page.child_value("NextContinuationToken");
      if (has_more && std::exchange(request.query["continuation-token"], next) == next) return strange_answer();
    }
    return found;
  }

  const std::shared_ptr<S3Client> client_;
  const std::string prefix_;
  std::mutex mutex_;
  // The beginning of the last object of get_in_order() whose link broke.
  std::string unfinished_key_;
  S3Client::Response unfinished_;
};

}  // namespace

Result<std::shared_ptr<ExternalStore>> open_s3_store(const std::string& url, Duration patience) {
  const std::string path = url.substr(url.find("//") + 2) + (url.ends_with('/') ? "" : "/");
  const std::string bucket = path.substr(0, path.find('/'));
  const auto is_plain = [](char letter) {
    return absl::ascii_isalnum(letter) || std::string_view(".-_").contains(letter);
  };
  // The URL is not repeated, as someone may have put a credential into it.
  if (bucket.size() < 3 || !std::ranges::all_of(bucket, is_plain) || path.contains("//") || path.contains("/./") ||
      path.contains("/../") || path.contains('\0'))
    return fail(Code::bad_request, "bad_destination",
                "a place in S3 is written s3://BUCKET/PREFIX, with credentials and endpoint in the environment");
  return std::make_shared<S3Store>(std::make_shared<S3Client>(bucket, patience), path.substr(bucket.size() + 1));
}

}  // namespace th
