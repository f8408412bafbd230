#pragma once

#include "core/link/datagram_writer.h"
#include "core/link/record_reader.h"
#include "core/link/session.h"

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
// reordered, but none arrives twice or from an earlier session. It has no timeouts: whether the
// neighbor is alive is for the owner to judge.
class LinkConnection {
 public:
  LinkConnection(SwitchContext& context, PortIndex port, PhysicalLayer& physical_layer);

  // Zero while there is no session, and different for each session. OpenDatagram can replace one
  // session by the next in one call.
  [[nodiscard]] uint32_t session_id() const { return session_id_; }
  void EndSession();

  // Returns true if the datagram is the neighbor's and belongs to the current session. The caller
  // then reacts to a change of session_id, and calls ReadRecords while `datagram` is still valid.
  bool OpenDatagram(Bytes datagram);
  void ReadRecords(RecordListener& listener);

  // Sends what the connection itself has due, and returns its size. Call it in every batch.
  size_t SendControlDatagrams(bool is_period_start);
  // Enclose the calls that add records to `writer`. Only within a session.
  void BeginRecords(DatagramWriter& writer);
  void FinishRecords(DatagramWriter& writer);

  // Call once a probe period.
  void EndPeriod();
  // Incoming datagrams of this session that have been missing for a whole period, modulo 2^16.
  [[nodiscard]] uint16_t lost_datagram_count() const { return reported_lost_count_; }
  // Takes the neighbor's lost_datagram_count, and returns the number of newly lost datagrams.
  size_t HandleLossReport(uint16_t lost_datagram_count);

 private:
  void UpdateSessionId();

  SwitchContext& context_;
  PhysicalLayer& physical_layer_;
  PortIndex port_;
  uint32_t session_id_ = 0;
  uint32_t session_count_ = 0;
  Session session_;
  RecordReader reader_;
  // The datagram between OpenDatagram and ReadRecords; a hello has no header.
  std::optional<RecordsHeader> open_header_;
  Bytes open_bytes_;
  uint16_t next_sequence_ = 0;
  // Incoming losses at the end of the last period, and those of them that have not arrived since.
  uint16_t suspected_lost_count_ = 0;
  uint16_t reported_lost_count_ = 0;
  // Outgoing losses that the neighbor has reported.
  uint16_t outgoing_lost_count_ = 0;
};

}  // namespace suvi
