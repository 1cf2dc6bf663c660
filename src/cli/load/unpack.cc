#define ZLIB_CONST
#include <zlib.h>
#include <zstd.h>
#include <zstd_errors.h>

#include "base/check.h"
#include "cli/load/input.h"

namespace th::load {
namespace {

// Takes any number of frames one after another, as `cat a.gz b.gz` makes.
class Unpacker : public Stream {
 public:
  explicit Unpacker(std::unique_ptr<Stream> packed) : packed_(std::move(packed)) {}

  Result<std::size_t> read_some(std::span<char> buffer) final {
    while (true) {
      if (input_.empty()) input_ = held_ = TH_TRY(packed_->read(256_KiB));
      const bool ended = input_.empty();
      if (ended && frame_ended_) return 0;
      if (frame_ended_ && may_be_padded() && input_.front() == '\0') {
        input_.remove_prefix(std::min(input_.find_first_not_of('\0'), input_.size()));
        padded_ = true;
        continue;
      }
      if (padded_) return damaged("it has zeros between its parts");
      const Step step = TH_TRY(unpack(input_, buffer));
      input_.remove_prefix(step.taken);
      frame_ended_ = step.frame_ended;
      if (step.given > 0) return step.given;
      if (ended && !frame_ended_) return damaged("it ends too early");
    }
  }

  std::optional<double> progress() const final { return packed_->progress(); }

 protected:
  struct Step {
    std::size_t taken = 0;
    std::size_t given = 0;
    bool frame_ended = false;
  };

  virtual Result<Step> unpack(std::string_view input, std::span<char> output) = 0;
  // Whether the format's own tool takes zeros after the last frame. Otherwise they may stand for frames that were lost.
  virtual bool may_be_padded() const = 0;

  static std::unexpected<Error> damaged(std::string_view cause) {
    return fail(Code::bad_request, "damaged", "the compressed file is damaged: {}", cause);
  }

 private:
  std::unique_ptr<Stream> packed_;
  Bytes held_;
  std::string_view input_;
  bool frame_ended_ = false;
  bool padded_ = false;
};

class Gunzip final : public Unpacker {
 public:
  explicit Gunzip(std::unique_ptr<Stream> packed) : Unpacker(std::move(packed)) {
    constexpr int kGzipWrapper = 16;
    TH_CHECK(inflateInit2(&stream_, kGzipWrapper + MAX_WBITS) == Z_OK);
  }
  Gunzip(const Gunzip&) = delete;
  ~Gunzip() override { inflateEnd(&stream_); }

 private:
  Result<Step> unpack(std::string_view input, std::span<char> output) override {
    stream_.next_in = reinterpret_cast<const Bytef*>(input.data());
    stream_.avail_in = static_cast<uInt>(input.size());
    stream_.next_out = reinterpret_cast<Bytef*>(output.data());
    stream_.avail_out = static_cast<uInt>(output.size());
    const int status = inflate(&stream_, Z_NO_FLUSH);
    if (status != Z_OK && status != Z_STREAM_END && status != Z_BUF_ERROR)
      return damaged(stream_.msg != nullptr ? stream_.msg : zError(status));
    const Step step{input.size() - stream_.avail_in, output.size() - stream_.avail_out, status == Z_STREAM_END};
    if (step.frame_ended) inflateReset(&stream_);
    return step;
  }

  bool may_be_padded() const override { return true; }

  z_stream stream_{};
};

class Unzstd final : public Unpacker {
 public:
  // As `zstd --long=31` does. A window takes memory only as the text fills it.
  explicit Unzstd(std::unique_ptr<Stream> packed) : Unpacker(std::move(packed)) {
    const int longest = ZSTD_dParam_getBounds(ZSTD_d_windowLogMax).upperBound;
    TH_CHECK(ZSTD_isError(ZSTD_DCtx_setParameter(context_.get(), ZSTD_d_windowLogMax, longest)) == 0);
  }

 private:
  Result<Step> unpack(std::string_view input, std::span<char> output) override {
    ZSTD_inBuffer in{input.data(), input.size(), 0};
    ZSTD_outBuffer out{output.data(), output.size(), 0};
    const std::size_t status = ZSTD_decompressStream(context_.get(), &out, &in);
    if (ZSTD_getErrorCode(status) == ZSTD_error_memory_allocation)
      return fail(Code::failed, "no_memory", "there is too little memory to unpack it; pack it again without --long");
    if (ZSTD_isError(status) != 0) return damaged(ZSTD_getErrorName(status));
    return Step{in.pos, out.pos, status == 0};
  }

  bool may_be_padded() const override { return false; }

  std::unique_ptr<ZSTD_DCtx, decltype(&ZSTD_freeDCtx)> context_{ZSTD_createDCtx(), ZSTD_freeDCtx};
};

}  // namespace

std::unique_ptr<Stream> gunzip(std::unique_ptr<Stream> packed) { return std::make_unique<Gunzip>(std::move(packed)); }
std::unique_ptr<Stream> unzstd(std::unique_ptr<Stream> packed) { return std::make_unique<Unzstd>(std::move(packed)); }

}  // namespace th::load
