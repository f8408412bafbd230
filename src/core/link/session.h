#pragma once

#include "core/link/datagram_protector.h"
#include "core/runtime/switch_context.h"

namespace suvi {

// The handshake of one link end, on hellos that are already authenticated.
//
// A session is a pair of nonces, one from each end. Each end always holds an `offer`: the nonce of
// its next session, which it replaces whenever a session starts or ends. A hello that contains the
// receiver's offer was therefore written after that, and proves both directions. Such a hello
// starts a new session, unless its sender is in the current one. No hello of a neighbor that is
// still joining can have the new offer, since the hello that brings it also makes it join. A
// replayed or delayed hello contains an earlier offer, and at most causes a reply.
//
// Nothing here expires, so a handshake continues after any pause or loss.
class Session {
 public:
  // A handshake needs two hellos from each end.
  static constexpr int kMaxHellosPerPeriod = 3;
  // After kInitialHelloPeriods without a result, one period in kHelloBackoffPeriods has a hello.
  static constexpr uint32_t kInitialHelloPeriods = 8;
  static constexpr uint32_t kHelloBackoffPeriods = 4;

  explicit Session(SwitchContext& context)
      : context_(context), nonce_index_(context.random()), offer_(DrawNonce()) {}

  // Zero while there is no session, and different for each session.
  [[nodiscard]] uint32_t id() const { return id_; }
  // The neighbor has joined the session, and has not asked for another since its last datagram.
  [[nodiscard]] bool IsEstablished() const { return is_confirmed_ && !has_foreign_hello_; }
  [[nodiscard]] HelloNonces GetHelloNonces() const {
    return {id_ == 0, offer_, neighbor_offer_, nonce_, neighbor_nonce_};
  }
  [[nodiscard]] SessionSecret DeriveSecret(const FabricKey& sender_key, bool is_outgoing) const;
  // Names the session in heartbeats: equal at both ends, and zero only without a session.
  [[nodiscard]] uint32_t DeriveTag() const;

  // Returns true if the hello is part of the handshake of the current session.
  bool HandleHello(const HelloNonces& hello);
  // Sends one in the next period, even within a session.
  void RequestHello() { is_hello_requested_ = id_ != 0; }
  // A datagram of this session has arrived, so the neighbor needs no more hellos.
  void HandleSessionDatagram() {
    is_confirmed_ = true;
    has_foreign_hello_ = false;
  }
  // The following hellos tell the neighbor. Without a session it does nothing.
  void End();

  // Returns the hello to send now, if any. Call it with `is_period_start` once a probe period.
  std::optional<HelloNonces> PollHello(bool is_period_start);

 private:
  Nonce DrawNonce();
  void Start(const Nonce& neighbor_nonce);

  SwitchContext& context_;
  // Starts at a value that differs for each link and start.
  uint64_t nonce_index_;
  uint32_t id_ = 0;
  uint32_t session_count_ = 0;
  bool is_confirmed_ = false;
  bool has_foreign_hello_ = false;
  bool is_hello_due_ = true;
  bool is_hello_requested_ = false;
  int period_hello_count_ = 0;
  // Since the session started or ended.
  uint32_t period_count_ = 0;
  Nonce offer_;
  Nonce neighbor_offer_{};
  // Of the current session, or else of the last one.
  Nonce nonce_{};
  Nonce neighbor_nonce_{};
};

}  // namespace suvi
