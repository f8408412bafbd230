#pragma once

#include "core/link/datagram_writer.h"
#include "core/link/link_terms.h"
#include "core/link/record_reader.h"
#include "core/link/session.h"
#include "core/link/size_discovery.h"

namespace suvi {

class RecordListener {
 public:
  virtual ~RecordListener() = default;

  // HandleRecord will take this record soon.
  virtual void PrefetchRecordState(Bytes /*record*/) {}
  // Returns false if the record is malformed.
  virtual bool HandleRecord(PortIndex port, Bytes record) = 0;
};

// Carries records to and from one neighbor, as datagrams within a session. Records may be lost or
// reordered, but none arrives twice, damaged or from an earlier session. It has no timeouts:
// whether the neighbor is alive is for the owner to judge. A session ends only on EndSession, when
// the neighbor proves that it has left it, or when no datagram of SizeDiscovery::kMinSize passes.
class LinkConnection {
 public:
  LinkConnection(SwitchContext& context, PortIndex port, LinkPorts& ports);

  // Zero while there is no session, and different for each session. OpenDatagram can replace one
  // session by the next in one call.
  [[nodiscard]] uint32_t session_id() const { return session_id_; }
  void EndSession();
  // Derives the session's secrets from the configuration's keys. The sequences and replay windows
  // continue, so no key, even one that returns, repeats a nonce or accepts a datagram twice.
  void UpdateKeys();
  void RequestHello() { session_.RequestHello(); }
  [[nodiscard]] uint32_t DeriveSessionTag() const { return session_.DeriveTag(); }
  // The neighbor's last hello had other terms, or the path takes no datagram of the minimum size.
  [[nodiscard]] bool IsSessionImpossible() const {
    return is_mismatch_current_ || size_discovery_.is_blocked();
  }
  // The bytes that each datagram adds to its records.
  [[nodiscard]] size_t header_size() const { return outgoing_protector_.header_size(); }
  [[nodiscard]] size_t max_payload_size() const { return size_discovery_.size() - header_size(); }

  // See SizeDiscovery::SuspectSize.
  void SuspectRecordSize(size_t size);

  // Returns true if the datagram is the neighbor's and belongs to the current session. The caller
  // then reacts to a change of session_id, and calls ReadRecords while `datagram` is still valid.
  bool OpenDatagram(Bytes datagram);
  // Whether the last datagram may be from a neighbor that agrees on the terms. That includes one of
  // an earlier session, which is all that a restarted switch hears at first.
  [[nodiscard]] bool is_from_compatible_neighbor() const { return is_from_compatible_neighbor_; }
  void ReadRecords(RecordListener& listener);

  // Sets DatagramBatch::is_deferrable for all later output that has no routed record.
  void SetDeferrable(bool is_deferrable) { is_deferrable_ = is_deferrable; }
  // Sends what the connection itself has due, and returns its size. Call it in every batch.
  size_t SendControlDatagrams(bool is_period_start);
  // Sends `count` copies of the hello, or as many as fit `budget` bytes, unless the handshake has
  // ended. Returns their size.
  size_t RepeatHello(size_t count, double budget);
  // Only within a session.
  void SendEmptyDatagram() { SendSizeMessage({}, 0); }
  // Enclose the calls that add records to `writer`. Only within a session.
  void BeginRecords(DatagramWriter& writer);
  void FinishRecords(DatagramWriter& writer);

  // Call once a probe period. Returns the increase of lost_datagram_count, without its modulus.
  uint64_t EndPeriod();
  // Incoming datagrams of this session that have been missing for a whole period, modulo 2^16.
  [[nodiscard]] uint16_t lost_datagram_count() const { return reported_lost_count_; }
  // Takes the neighbor's lost_datagram_count, and returns the number of newly lost datagrams.
  size_t HandleLossReport(uint16_t lost_datagram_count);

 private:
  // The payload of a kSizeMessage datagram. Absent fields are zero, and so is a padded probe.
  struct SizeMessage {
    uint16_t queried_size = 0;
    // The reply to a query.
    uint16_t echoed_size = 0;
    uint16_t received_size = 0;
  };

  // The datagrams of one kind. Size messages have their own sequences, so that a probe which is
  // too large does not count as a loss.
  struct Stream {
    uint64_t next_outgoing_sequence = 0;
    ReplayWindow incoming_window;
  };

  void UpdateSessionState();
  bool HandleHello(const Hello& hello);
  void ReportMismatch(const LinkMismatch& mismatch);
  void ClearMismatch();
  // Returns why the datagram is ignored, if it is.
  std::optional<IgnoreReason> OpenSessionDatagram(RecordsHeader header, Bytes datagram);
  // After OpenSessionDatagram has returned `reason`. The key that opens it is tried first from then
  // on.
  std::optional<IgnoreReason> OpenWithOtherKey(RecordsHeader header, Bytes datagram,
                                               IgnoreReason reason);
  void HandleSizeMessage(Bytes payload);
  void ReportUnderlayMtu();
  [[nodiscard]] std::vector<uint8_t> BuildHello(const HelloNonces& nonces) const;
  [[nodiscard]] bool MayHaveSizeLimit() const;
  // These return the number of bytes sent.
  size_t SendSizeMessages(bool may_query);
  size_t SendSizeMessage(const SizeMessage& message, size_t min_size);
  size_t SendDatagram(MutableBytes datagram);

  SwitchContext& context_;
  LinkPorts& ports_;
  PortIndex port_;
  bool is_deferrable_ = false;
  uint32_t session_id_ = 0;
  Session session_;
  LinkTerms terms_;
  // 1 + the index in SwitchCounters::mismatches of the last entry during this session_id_, or 0.
  uint64_t mismatch_number_ = 0;
  // No other entry replaces that one before this time.
  TimePoint next_mismatch_time_ = TimePoint::min();
  bool is_mismatch_current_ = false;
  bool is_from_compatible_neighbor_ = false;
  DatagramProtector outgoing_protector_;
  DatagramProtector incoming_protector_;
  Stream records_;
  Stream size_messages_;
  ReplayWindow repetition_window_;
  RecordReader reader_;
  // The records between OpenDatagram and ReadRecords.
  RecordsHeader open_header_;
  Bytes open_payload_;
  SizeDiscovery size_discovery_;
  // Since the neighbor's last query.
  uint16_t largest_received_size_ = 0;
  SizeMessage pending_size_reply_;
  // Incoming losses that a repetition has replaced.
  uint64_t repaired_count_ = 0;
  // Incoming losses at the end of the last period, and those of them that have not arrived since.
  uint64_t suspected_lost_count_ = 0;
  uint64_t reported_lost_count_ = 0;
  // Outgoing losses that the neighbor has reported.
  uint16_t outgoing_lost_count_ = 0;
  // For the other key, if the configuration has two.
  std::unique_ptr<DatagramProtector> other_incoming_protector_;
};

}  // namespace suvi
