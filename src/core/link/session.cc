#include "core/link/session.h"

#include <utility>

#include "core/link/keyed_hash.h"
#include "core/wire/byte_io.h"

namespace suvi {

SessionSecret Session::DeriveSecret(const FabricKey& sender_key, bool is_outgoing) const {
  return ComputeKeyedHash<sizeof(SessionSecret)>(
      sender_key, HashPurpose::kSessionSecret,
      {is_outgoing ? nonce_ : neighbor_nonce_, is_outgoing ? neighbor_nonce_ : nonce_});
}

uint32_t Session::DeriveTag() const {
  if (id_ == 0) return 0;
  const auto& [first, second] = std::minmax(nonce_, neighbor_nonce_);
  // The ends can send under different keys, and a heartbeat's MAC covers the tag.
  const auto hash =
      ComputeKeyedHash<sizeof(Nonce)>(FabricKey{}, HashPurpose::kSessionTag, {first, second});
  return std::max<uint32_t>(LoadInteger<uint32_t>(hash.data()), 1);
}

bool Session::HandleHello(const HelloNonces& hello) {
  if (id_ != 0 && hello.sender_nonce == neighbor_nonce_ && hello.receiver_nonce == nonce_) {
    if (!hello.is_session_ended) return !std::exchange(is_confirmed_, true);
    End();
  }
  if (!hello.is_session_ended && hello.receiver_nonce == offer_) {
    Start(hello.sender_nonce);
    is_confirmed_ = true;
    return true;
  }
  if (hello.echoed_offer == offer_) Start(hello.offer);
  neighbor_offer_ = hello.offer;
  has_foreign_hello_ = true;
  is_hello_due_ = true;
  return id_ != 0 && !is_confirmed_ && hello.offer == neighbor_nonce_;
}

void Session::Start(const Nonce& neighbor_nonce) {
  id_ = ++session_count_;
  nonce_ = std::exchange(offer_, DrawNonce());
  neighbor_nonce_ = neighbor_nonce;
  is_confirmed_ = false;
  period_count_ = 0;
}

void Session::End() {
  if (id_ == 0) return;
  id_ = 0;
  offer_ = DrawNonce();
  neighbor_offer_ = {};
  is_confirmed_ = false;
  is_hello_due_ = true;
  period_count_ = 0;
}

std::optional<HelloNonces> Session::PollHello(bool is_period_start) {
  if (is_period_start) {
    period_hello_count_ = 0;
    ++period_count_;
    const bool is_retry_period =
        period_count_ <= kInitialHelloPeriods || period_count_ % kHelloBackoffPeriods == 0;
    if (std::exchange(is_hello_requested_, false) || (is_retry_period && !is_confirmed_)) {
      is_hello_due_ = true;
    }
  }
  if (!is_hello_due_ || period_hello_count_ == kMaxHellosPerPeriod) return std::nullopt;
  is_hello_due_ = false;
  ++period_hello_count_;
  return GetHelloNonces();
}

// The index is predictable, but never repeats. The entropy makes the result secret.
Nonce Session::DrawNonce() {
  std::array<uint8_t, sizeof(uint64_t)> value{};
  StoreInteger<uint64_t>(value.data(), nonce_index_++);
  return ComputeKeyedHash<sizeof(Nonce)>(context_.config.entropy, HashPurpose::kNonce, {value});
}

}  // namespace suvi
