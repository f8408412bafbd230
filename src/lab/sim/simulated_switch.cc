#include "lab/sim/simulated_switch.h"

#include <algorithm>
#include <cmath>
#include <limits>
#include <utility>

#include "base/receive_arena.h"
#include "core/custody/custody_layout.h"
#include "core/runtime/switch_limits.h"
#include "core/wire/ip_packet.h"
#include "core/wire/stream_run.h"
#include "emulation/ideal_driver.h"

namespace suvi {
namespace {

// net.core.rmem_max on stock Debian.
constexpr size_t kStockSocketBufferBytes = 212'992;

// Wake-ups within the batching budget are few, so they seldom wait for a core.
constexpr int kIdleJitterDivisor = 16;

// In the network model, this many batches can follow each other at once.
constexpr int kIdealBurstCount = 8;

// Unwinds the core, none of whose destructors writes to custody memory or to the counters.
struct ProcessKilled : std::exception {};

Bytes GetBytes(const iovec& piece) {
  return {static_cast<const uint8_t*>(piece.iov_base), piece.iov_len};
}

Duration Scale(Duration duration, double factor) {
  return std::chrono::duration_cast<Duration>(duration * factor);
}

}  // namespace

SimulatedSwitch::SimulatedSwitch(SwitchConfig config, const MachineModel& model, uint64_t seed)
    : config_(std::move(config)),
      model_(model),
      random_(seed),
      memory_(MemoryMap::CreateAnonymous(SharedState::GetMaxSize())),
      shared_state_(SharedState::Initialize(memory_.bytes(), config_)),
      unread_bytes_(config_.ports.size()),
      last_arrival_times_(config_.ports.size()),
      host_ports_(config_.host_ports.size()) {}

template <typename Work>
void SimulatedSwitch::RunUntilKilled(Work work) {
  if (steps_until_kill_ == 0) return work();
  custody_memory_->step_observer = [this] { CountStep(); };
  try {
    work();
  } catch (const ProcessKilled&) {
    Kill();
  }
  custody_memory_->step_observer = nullptr;
}

void SimulatedSwitch::CountStep() {
  if (steps_until_kill_ > 0 && --steps_until_kill_ == 0) throw ProcessKilled();
}

void SimulatedSwitch::Start(TimePoint now) {
  // Stored state does not outlive the machine's clock.
  if (!custody_memory_) clock_offset_ = Scale(model_.max_clock_offset, random_.DrawFraction());
  state_ = ProcessState::kRunning;
  for (HostPort& port : host_ports_) {
    if (port.output && port.output->is_closed) port.output = nullptr;
  }
  CreateCore(now, {.write_progress = write_progress_});
}

InheritedState SimulatedSwitch::PrepareHandover(const SwitchConfig& config) {
  InheritedState state{.memory = custody_memory_.get(), .connections = core_->ListConnections()};
  EmulatedSwitch::CheckInheritedState(config, state);
  return state;
}

void SimulatedSwitch::HandOver(TimePoint now, bool is_committed) {
  if (state_ == ProcessState::kDead) return;
  const InheritedState state = PrepareHandover(config_);
  if (is_committed) CreateCore(now, state);
}

void SimulatedSwitch::Reconfigure(TimePoint now, SwitchConfig config) {
  const InheritedState state = PrepareHandover(config);
  while (!inbox_.empty()) PopTrain();
  config_ = std::move(config);
  shared_state_.Reconfigure(config_);
  shared_state_.ForgetRemovedLinks();
  ResetHostPorts(config_.host_ports.size());
  host_ports_.resize(config_.host_ports.size());
  CreateCore(now, state);
}

void SimulatedSwitch::UpdateConfig(SwitchConfig config) {
  config_ = std::move(config);
  core_ ? core_->Reconfigure(config_) : shared_state_.Reconfigure(config_);
}

// A process would map more of the same file.
void SimulatedSwitch::PrepareCustodyMemory() {
  const size_t size = GetMaxCustodySize(config_);
  if (custody_memory_ && custody_memory_->bytes().size() >= size) return;
  auto memory = std::make_unique<AnonymousCustodyMemory>(size);
  if (custody_memory_) std::ranges::copy(GetCustodyBytes(), memory->bytes().begin());
  custody_memory_ = std::move(memory);
}

void SimulatedSwitch::CreateCore(TimePoint now, InheritedState inherited_state) {
  while (!inbox_.empty() && inbox_.front().arrival_time <= now) PopTrain();
  core_.reset();
  if (config_.is_tor()) PrepareCustodyMemory();
  inherited_state.memory = custody_memory_.get();
  for (size_t port = 0; port < host_ports_.size(); ++port) {
    inherited_state.kept_connections[port] = host_ports_[port].output != nullptr;
  }
  SwitchOutput& output = *this;
  const uint64_t seed = random_();
  heartbeat_ = std::make_unique<SimulatedHeartbeat>(config_, shared_state_, model_, MixBits(seed),
                                                    now, clock_offset_);
  RunUntilKilled([&] {
    core_ =
        std::make_unique<EmulatedSwitch>(config_, shared_state_, output, seed, now + clock_offset_,
                                         inherited_state, &heartbeat_->state());
  });
  deadline_ = earliest_batch_time_ = now;
  ideal_spacing_ = GetIdealBatchSpacing(config_);
}

void SimulatedSwitch::Kill() {
  if (std::exchange(state_, ProcessState::kDead) == ProcessState::kDead) return;
  steps_until_kill_ = 0;
  core_.reset();
  heartbeat_.reset();
  // The stored counters stay as the kill left them, for the next start to complete.
  const auto counters = std::make_unique<SwitchCounters>(shared_state_.counters());
  counters->RedoLastCommit();
  for (size_t index = 0; index < host_ports_.size(); ++index) {
    // The holders keep its connections open.
    HostPort& port = host_ports_[index];
    port.blocked_size = 0;
    for (uint64_t frame_index = std::exchange(port.handled_frame_index, {}).value_or(UINT64_MAX);
         frame_index < counters->host_ports[index].rx_frames.Get(); ++frame_index) {
      port.connections.front()->GetInput(port.handled_class).ReadFrame();
    }
  }
}

void SimulatedSwitch::ResetHostPorts(size_t first_port) {
  for (size_t index = first_port; index < host_ports_.size(); ++index) {
    HostPort& port = host_ports_[index];
    for (const auto& connection : port.connections) {
      connection->to_host.ShowWrites();
      connection->is_closed = connection->is_reset = true;
    }
    port = {};
  }
}

void SimulatedSwitch::SetPaused(bool is_paused) {
  if (state_ == ProcessState::kDead) return;
  state_ = is_paused ? ProcessState::kPaused : ProcessState::kRunning;
}

void SimulatedSwitch::Receive(DatagramTrain train) {
  if (model_.is_ideal) {
    TimePoint& last_time = last_arrival_times_[train.port];
    train.arrival_time +=
        std::max(GetElapsedWireDelay(model_, shared_state_, train.port), Duration(1));
    train.arrival_time = last_time = std::max(train.arrival_time, last_time);
  }
  if (IsHeartbeat(train.bytes)) {
    if (heartbeat_) heartbeat_->Receive(std::move(train));
    return;
  }
  const Rate rate = config_.ports[train.port].rate;
  double capacity = model_.socket_buffer_bytes.value_or(std::max<size_t>(
      kStockSocketBufferBytes, std::lround(rate.GetBytesIn(config_.probe_period()))));
  // The inbox also holds what the underlay still delays, which is not in the socket buffer.
  if (model_.underlay_delay) {
    capacity += rate.GetBytesIn(model_.underlay_delay->worst_machine.longest);
  }
  // The network model limits only what waits for a switch that does not run.
  if (model_.is_ideal) {
    capacity =
        state_ == ProcessState::kRunning
            ? std::numeric_limits<double>::infinity()
            : capacity + rate.GetBytesIn(GetElapsedWireDelay(model_, shared_state_, train.port));
  }
  // Like Linux, admit whatever arrives while the buffer is not yet over its limit.
  if (unread_bytes_[train.port] > capacity) {
    if (state_ == ProcessState::kDead) return;
    return shared_state_.counters().ignored_datagrams[IgnoreReason::kSocketOverflow].Add(
        (train.bytes.size() + train.datagram_size - 1) / train.datagram_size);
  }
  unread_bytes_[train.port] += train.bytes.size();
  const bool is_latest = inbox_.empty() || inbox_.back().arrival_time <= train.arrival_time;
  const auto position = is_latest ? inbox_.end()
                                  : std::ranges::upper_bound(inbox_, train.arrival_time, {},
                                                             &DatagramTrain::arrival_time);
  inbox_.insert(position, std::move(train));
}

std::shared_ptr<SimulatedConnection> SimulatedSwitch::AcceptConnection(HostPortIndex port) {
  if (port >= host_ports_.size()) return nullptr;
  host_ports_[port].has_new_connection = true;
  // Without a socket buffer, a paused host holds about one frame, and chooses the next when it may
  // send.
  const auto ideal_size =
      static_cast<size_t>(kLengthPrefixSize + kEthernetHeaderSize + config_.settings.host_mtu +
                          2 * GetIdealLeadSize(config_.settings));
  return host_ports_[port].connections.emplace_back(std::make_shared<SimulatedConnection>(
      model_.is_ideal ? ideal_size : model_.stream_buffer_bytes, model_.stream_buffer_bytes));
}

void SimulatedSwitch::NoticeHostActivity(HostPortIndex port, TimePoint now) {
  if (core_ && now < deadline_ && port < host_ports_.size() && IsHostPortReady(port))
    deadline_ = now;
}

TimePoint SimulatedSwitch::GetWakeTime(TimePoint now) const {
  if (state_ != ProcessState::kRunning) return kNever;
  const TimePoint batch_time = GetBatchTime(now);
  const TimePoint heartbeat_time = GetHeartbeatTime(now);
  // A switch runs once in a round, so a heartbeat just before a time slice would make it miss that.
  return batch_time - heartbeat_time < model_.datagram_latency ? batch_time : heartbeat_time;
}

TimePoint SimulatedSwitch::GetHeartbeatTime(TimePoint now) const {
  const TimePoint time = std::max(now, heartbeat_->GetWakeTime());
  if (time == kNever || model_.heartbeats_preempt) return time;
  const TimePoint run_time = std::max(time, stall_end_time_);
  return config_.id < model_.duty_cycles.size()
             ? model_.duty_cycles[config_.id].GetNextRunTime(run_time)
             : run_time;
}

TimePoint SimulatedSwitch::GetBatchTime(TimePoint now) const {
  if (queue_time_) return kNever;
  TimePoint ready_time = deadline_;
  for (const DatagramTrain& train : inbox_) {
    if (train.arrival_time >= ready_time) break;
    if (!train.is_deferrable) ready_time = train.arrival_time;
  }
  if (ready_time == kNever) return kNever;
  const Duration jitter =
      ready_time < earliest_batch_time_ ? wake_jitter_ : wake_jitter_ / kIdleJitterDivisor;
  const TimePoint time =
      std::max(now, std::max(ready_time, earliest_batch_time_) + jitter + stall_duration_);
  return config_.id < model_.duty_cycles.size()
             ? model_.duty_cycles[config_.id].GetNextRunTime(time)
             : time;
}

void SimulatedSwitch::RunBatch(TimePoint now) {
  const bool is_heartbeat_due = GetHeartbeatTime(now) == now;
  if (is_heartbeat_due) heartbeat_->Run(now, effects_);
  effects_.has_batch = !is_heartbeat_due || GetBatchTime(now) == now;
  if (effects_.has_batch) RunKillableBatch(now);
}

void SimulatedSwitch::RunKillableBatch(TimePoint now) {
  RunUntilKilled([&] { RunCoreBatch(now); });
  if (state_ != ProcessState::kDead) return;
  for (size_t port = 0; port < host_ports_.size(); ++port) WakeHost(port);
}

Duration SimulatedSwitch::RunHeartbeatIfDue(TimePoint now) {
  effects_.has_batch = false;
  if (GetHeartbeatTime(now) != now) return {};
  heartbeat_->Run(now, effects_);
  return CpuModel::ComputeHeartbeatCost(effects_.receptions.size() + effects_.trains.size());
}

bool SimulatedSwitch::QueueBatchIfDue(TimePoint now) {
  if (GetBatchTime(now) != now) return false;
  queue_time_ = now;
  return true;
}

Duration SimulatedSwitch::StartBatch(TimePoint now) {
  for (const HostPort& port : host_ports_) {
    if (const auto connection = port.FindOpenConnection()) connection->to_host.HideWrites();
  }
  work_ = {};
  const WorkCount before = thread_work_count;
  effects_.has_batch = true;
  RunKillableBatch(now);
  work_.internal = {thread_work_count.scanned_entries - before.scanned_entries,
                    thread_work_count.timers - before.timers,
                    thread_work_count.route_computations - before.route_computations};
  pending_effects_ = std::exchange(effects_, {});
  return CpuModel::ComputeCost(work_);
}

void SimulatedSwitch::CompleteBatch(TimePoint now) {
  queue_time_.reset();
  effects_ = std::exchange(pending_effects_, {});
  for (DatagramTrain& train : effects_.trains) train.arrival_time += now - now_;
  for (const HostPort& port : host_ports_) {
    for (const auto& connection : port.connections) connection->to_host.ShowWrites();
  }
}

void SimulatedSwitch::CaptureRecord(PortIndex /*port*/, bool is_outgoing, Bytes record) {
  const RecordType type = GetRecordType(record);
  ++(type == RecordType::kData ? work_.data_records : work_.control_records);
  if (is_outgoing && type != RecordType::kProbe) ++sent_record_count_;
}

void SimulatedSwitch::RunCoreBatch(TimePoint now) {
  now_ = now;
  const Duration core_wait = now - queue_time_.value_or(now);
  core_->BeginBatch(now + clock_offset_, wake_jitter_ + stall_duration_ + core_wait);
  // As in SwitchDriver, so that a host that connected during a stall gets the waiting packets.
  for (size_t port = 0; port < host_ports_.size(); ++port) UpdateOutputConnection(port);
  ReadDatagrams();
  core_->DeliverFrames();
  for (size_t port = 0; port < host_ports_.size(); ++port) ReadHostPort(port);
  const TimePoint local_deadline = core_->FinishBatch();

  deadline_ = local_deadline == kNever
                  ? kNever
                  : std::max(local_deadline, now + clock_offset_) - clock_offset_;
  for (size_t port = 0; port < host_ports_.size(); ++port) NoticeHostActivity(port, now);
  // Virtual time must advance even if batch_interval is zero.
  if (model_.is_ideal) {
    // A token bucket, so that the few events of a lone flow do not wait.
    paced_time_ = std::max(paced_time_, now - kIdealBurstCount * ideal_spacing_) + ideal_spacing_;
    earliest_batch_time_ = std::clamp(paced_time_, now + Duration(1), now + ideal_spacing_);
    return;
  }
  earliest_batch_time_ = std::max(core_->scheduler().GetEarliestTime() - clock_offset_,
                                  now + std::chrono::microseconds(1));
  wake_jitter_ =
      Scale(config_.batch_interval(), model_.wake_jitter_fraction * random_.DrawFraction());
  stall_duration_ = random_.DrawFraction() < model_.stall_probability
                        ? DrawLogUniform(random_, model_.max_stall)
                        : Duration::zero();
  stall_end_time_ = now + stall_duration_;
}

void SimulatedSwitch::SendDatagrams(PortIndex port, const DatagramBatch& batch) {
  const PortConfig& link = config_.ports[port];
  DatagramTrain train{now_ + model_.datagram_latency, link.neighbor, link.neighbor_port,
                      batch.datagram_size};
  const bool has_routed_record =
      std::exchange(previous_record_count_, sent_record_count_) != sent_record_count_;
  train.is_deferrable = batch.is_deferrable || (defers_probes_ && !has_routed_record);
  train.bytes.reserve(batch.size);
  for (const iovec& piece : batch.pieces) {
    const Bytes bytes = GetBytes(piece);
    train.bytes.insert(train.bytes.end(), bytes.begin(), bytes.end());
  }
  effects_.trains.push_back(std::move(train));
  ++work_.datagram_transfers;
  work_.bytes += batch.size;
}

size_t SimulatedSwitch::WriteFrames(HostPortIndex port, std::span<const iovec> frames) {
  HostPort& host_port = host_ports_[port];
  // Like a socket, it refuses a write before the process has noticed that the host closed it.
  if (host_port.output->is_closed) return 0;
  StreamPipe& pipe = host_port.output->to_host;
  write_progress_ = {shared_state_.counters().commits.count.Get()};
  host_port.blocked_size = 0;
  size_t written_count = 0;
  for (const iovec& frame : frames) {
    const std::optional<PacketRunFrames> run = PacketRunFrames::Parse(frame);
    const size_t size = run ? run->stream_size() : frame.iov_len;
    if (!pipe.CanWrite(size)) {
      host_port.blocked_size = size;
      break;
    }
    if (written_count == 0) WakeHost(port);
    if (!run) pipe.Append(GetBytes(frame));
    for (size_t index = 0; run && index < run->count(); ++index) {
      pipe.Append(run->header());
      pipe.Append(run->GetPacket(index));
    }
    write_progress_.written_size += size;
    work_.bytes += size;
    CountStep();
    ++written_count;
  }
  ++work_.host_transfers;
  work_.host_frames += written_count;
  return written_count;
}

void SimulatedSwitch::ReadDatagrams() {
  while (!inbox_.empty() && inbox_.front().arrival_time <= now_) {
    const DatagramTrain train = PopTrain();
    effects_.receptions.push_back(
        {train.port, train.arrival_time, !train.is_impaired && !IsHello(train.bytes)});
    const TimePoint time =
        train.arrival_time - GetElapsedWireDelay(model_, shared_state_, train.port) + clock_offset_;
    train.ForEachDatagram([&](Bytes datagram) {
      const MutableBytes buffer = core_->arena().GetBuffer(0).first(datagram.size());
      std::copy(datagram.begin(), datagram.end(), buffer.begin());
      core_->HandleDatagram(train.port, buffer, time);
    });
    ++work_.datagram_transfers;
    work_.bytes += train.bytes.size();
  }
}

void SimulatedSwitch::UpdateOutputConnection(HostPortIndex port) {
  HostPort& host_port = host_ports_[port];
  if (host_port.CanResumeWrite()) {
    core_->RecordHostProgress(port);
  }
  // The core retries a blocked write in this batch, if it still has the frame.
  host_port.blocked_size = 0;
  std::shared_ptr<SimulatedConnection> connection = host_port.FindOpenConnection();
  const bool has_new_connection = std::exchange(host_port.has_new_connection, false);
  if (connection == host_port.output && !has_new_connection) return;
  if (host_port.output && !host_port.output->to_host.PeekFrame()) core_->RecordHostProgress(port);
  if (host_port.output) core_->SetHostConnected(port, false);
  // SwitchDriver accepts a connection before it finds that the host has closed it.
  if (connection || has_new_connection) core_->SetHostConnected(port, true);
  if (!connection) core_->SetHostConnected(port, false);
  host_port.output = std::move(connection);
}

ClassSet SimulatedSwitch::GetReadyClasses(HostPortIndex port,
                                          const SimulatedConnection& connection) const {
  const ClassSet waiting = connection.GetWaitingClasses();
  if (waiting == 0) return 0;
  if (connection.separate_classes != 0) return waiting & core_->GetReadableClasses(port);
  return core_->CanReadFrame(port) ? waiting : 0;
}

size_t SimulatedSwitch::CountNextFrames(HostPortIndex port, const StreamPipe& pipe) {
  // Runs save CPU time, which costs the network model nothing.
  if (config_.max_run_packet_count == 1 || model_.is_ideal ||
      CountRunFrames(pipe.GetVisibleContents(), 2) == 1) {
    return 1;
  }
  const IpPacket packet = ParseIpFrame(pipe.PeekFrame().value()).value();
  return CountRunFrames(pipe.GetVisibleContents(),
                        core_->GetMaxRunPacketCount(port, packet.destination(),
                                                    core_->class_plan().Classify(packet)));
}

void SimulatedSwitch::ReadHostPort(HostPortIndex port) {
  HostPort& host_port = host_ports_[port];
  for (auto& connections = host_port.connections; !connections.empty(); connections.pop_front()) {
    SimulatedConnection& connection = *connections.front();
    const auto frame_count = work_.host_frames;
    while (const ClassSet ready = GetReadyClasses(port, connection)) {
      host_port.handled_class = host_port.scheduler.Select(ready);
      StreamPipe& pipe = connection.GetInput(host_port.handled_class);
      const size_t count = CountNextFrames(port, pipe);
      thread_local std::vector<uint8_t> run_buffer;
      const Bytes frame = count == 1 ? pipe.PeekFrame().value()
                                     : JoinRunFrames(pipe.GetContents(), count, run_buffer);
      host_port.handled_frame_index = shared_state_.counters().host_ports[port].rx_frames.Get();
      core_->HandleFrame(port, frame, now_ + clock_offset_,
                         /*is_stale=*/&connection != host_port.output.get(), count);
      host_port.handled_frame_index.reset();
      host_port.scheduler.Charge(host_port.handled_class, frame.size(), ready,
                                 config_.classes.minimum_shares);
      ++work_.host_frames;
      work_.bytes += frame.size();
      for (size_t index = 0; index < count; ++index) pipe.ReadFrame();
    }
    if (work_.host_frames > frame_count) {
      WakeHost(port);
      ++work_.host_transfers;
    }
    if (!connection.is_closed || connection.GetWaitingClasses() != 0) return;
  }
}

bool SimulatedSwitch::IsHostPortReady(HostPortIndex port) const {
  const HostPort& host_port = host_ports_[port];
  if (host_port.FindOpenConnection() != host_port.output) return true;
  if (host_port.CanResumeWrite()) return true;
  if (host_port.connections.empty()) return false;
  const SimulatedConnection& connection = *host_port.connections.front();
  return connection.GetWaitingClasses() != 0 ? GetReadyClasses(port, connection) != 0
                                             : connection.is_closed;
}

void SimulatedSwitch::WakeHost(HostPortIndex port) {
  effects_.woken_hosts.push_back(config_.addresses.GetHostIndex({config_.id, port}));
}

DatagramTrain SimulatedSwitch::PopTrain() {
  DatagramTrain train = std::move(inbox_.front());
  inbox_.pop_front();
  unread_bytes_[train.port] -= train.bytes.size();
  return train;
}

}  // namespace suvi
