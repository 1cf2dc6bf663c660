#include "os/net/link.h"

namespace th {
namespace {

// Beyond this an IO thread stops reading, and TCP slows the sender until the main loop has caught up.
constexpr std::uint64_t kMostUndeliveredBytes = 4_MiB;

}  // namespace

Link::Link(EventLoop& main, EventLoop& io, User& user, Facts facts, std::unique_ptr<Stream> stream,
           std::uint64_t largest_frame_bytes)
    : main_(main),
      io_(io),
      user_(user),
      facts_(facts),
      largest_frame_bytes_(largest_frame_bytes),
      stream_(std::move(stream)) {}

void Link::start() {
  main_.hand_to(io_, [this, self = shared_from_this()] {
    stream_->attach(io_, *this, facts_.lane == Lane::consensus ? Stream::Priority::urgent : Stream::Priority::ordinary);
    stream_->offer_input();
  });
}

void Link::send(frames::Outbox& outbox) {
  const std::uint64_t size_bytes = outbox.size_bytes();
  unsent_bytes_ += size_bytes;
  main_.hand_to(io_, [this, self = shared_from_this(), size_bytes, pieces = outbox.take()]() mutable {
    for (Bytes& piece : pieces) stream_->write(std::move(piece));
    stream_->flush();
    counted_bytes_ += size_bytes;
    count_sent();
  });
}

void Link::count_sent() {
  unsent_bytes_ += stream_->unsent_bytes() - counted_bytes_;
  counted_bytes_ = stream_->unsent_bytes();
}

void Link::close() {
  closed_ = true;
  main_.hand_to(io_, [this, self = shared_from_this()] {
    stream_->detach();
    io_.at_end_of_turn([self] { self->stream_.reset(); });  // It may be in the middle of a read.
  });
}

std::size_t Link::on_input(std::string_view bytes) {
  std::size_t whole = 0;
  while (const auto header = frames::read_header(bytes.substr(whole))) {
    if (header->body_bytes > largest_frame_bytes_) {
      on_end({Code::too_large, "message_bytes", fmt::format("it sent a message of {} bytes", header->body_bytes)});
      return bytes.size();
    }
    if (bytes.size() - whole < header->frame_bytes()) {
      stream_->expect(header->frame_bytes());
      break;
    }
    whole += header->frame_bytes();
  }
  if (whole > 0) pass_on(bytes.substr(0, whole));
  return whole;
}

void Link::pass_on(std::string_view whole_frames) {
  if (&io_ == &main_) return deliver(whole_frames);
  undelivered_bytes_ += whole_frames.size();
  io_.hand_to(main_, [self = shared_from_this(), copy = Bytes(whole_frames)] {
    self->deliver(copy);
    self->undelivered_bytes_ -= copy.size();
  });
  pace_reading();
}

void Link::pace_reading() {
  if (!stream_) return;
  const bool behind = undelivered_bytes_ > kMostUndeliveredBytes;
  stream_->set_reading(!behind);
  if (behind) io_.start_timer(500us, [self = shared_from_this()] { self->pace_reading(); });
}

void Link::deliver(std::string_view whole_frames) {
  while (const auto header = frames::read_header(whole_frames)) {
    if (closed_) return;
    user_.on_frame(*this, *header, whole_frames.substr(frames::kHeaderBytes, header->body_bytes));
    whole_frames.remove_prefix(header->frame_bytes());
  }
}

void Link::on_end(const Error& cause) {
  stream_->detach();
  io_.hand_to(main_, [this, self = shared_from_this(), cause] {
    if (!closed_) user_.on_broken(*this, cause);
  });
}

}  // namespace th
