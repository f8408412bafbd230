#include "daemon/heartbeat_thread.h"

#include <poll.h>
#include <sched.h>
#include <sys/syscall.h>
#include <sys/timerfd.h>

#include <cstring>

#include "base/errors.h"
#include "daemon/batch_priority.h"
#include "daemon/io/descriptor_table.h"

namespace suvi {
namespace {

// The default of 8 MB would count against RLIMIT_AS.
constexpr size_t kStackSize = 256 << 10;
// Under a limit on tasks, the threads must not take those that the fabric's other processes need.
// So a switch's first process creates its thread after this time, or with its first data.
constexpr Duration kFirstCreationDelay = std::chrono::seconds(2);

// The first version of the kernel's struct sched_attr, which glibc declares only since 2.41.
struct SchedulerAttributes {
  uint32_t size = sizeof(SchedulerAttributes);
  uint32_t policy = SCHED_OTHER;
  uint64_t flags = 0;
  int32_t nice = 0;
  uint32_t priority = 0;
  uint64_t runtime_ns = 0;
  uint64_t deadline_ns = 0;
  uint64_t period_ns = 0;
};

// Takes the first of these that `budget` and the kernel permit: the lowest real-time priority, the
// highest weight, or `base_nice`. With the last two, Linux 6.12 and later run a thread with a short
// time slice first. Up to 6.5, a thread that has slept goes first anyway. While such a thread waits
// it also shortens the others' slices, so a suspended one has the default.
// Returns whether the thread has got the real-time priority.
bool SetSchedulingPriority(const HeartbeatBudget& budget, int base_nice) {
  const uint64_t slice_ns = budget.is_suspended() ? 0 : 100'000;
  const auto choices =
      std::to_array<SchedulerAttributes>({{.policy = SCHED_FIFO, .priority = 1},
                                          {.nice = -20, .runtime_ns = slice_ns},
                                          {.nice = base_nice, .runtime_ns = slice_ns}});
  for (const SchedulerAttributes& attributes :
       std::span(choices).last(budget.is_exhausted() ? 1 : choices.size())) {
    if (syscall(SYS_sched_setattr, 0, &attributes, 0) == 0) return attributes.policy == SCHED_FIFO;
  }
  return false;
}

FileDescriptor CreateTimer() {
  return FileDescriptor(CheckSystemCall(timerfd_create(CLOCK_MONOTONIC, TFD_NONBLOCK | TFD_CLOEXEC),
                                        "timerfd_create"));
}

// Also clears an earlier expiration.
void SetTimer(const FileDescriptor& timer, TimePoint time) {
  const itimerspec setting{.it_value = ToTimespec(time.time_since_epoch())};
  timerfd_settime(timer.get(), TFD_TIMER_ABSTIME, &setting, nullptr);
}

}  // namespace

HeartbeatThread::HeartbeatThread(const SwitchConfig& config, SharedState state,
                                 LinkSockets& sockets, uint64_t seed)
    : shared_state_(state),
      sockets_(sockets),
      heartbeat_(config, state, *this, seed, GetMonotonicTime()),
      wake_timer_(CreateTimer()),
      deadline_timer_(CreateTimer()),
      late_time_(heartbeat_.state().late_time.Get()) {
  hang_detector_.RecordProgress(kNever);
  SetTimer(wake_timer_, heartbeat_.GetWakeTime());
  if (state.counters().start_count.Get() == 0) {
    creation_time_ = GetMonotonicTime() + kFirstCreationDelay;
  } else {
    StartThread();
  }
}

HeartbeatThread::~HeartbeatThread() {
  if (!thread_) return;
  is_stopping_ = true;
  SetTimer(wake_timer_, GetMonotonicTime());
  SetTimer(deadline_timer_, GetMonotonicTime());
  pthread_join(*thread_, nullptr);
}

bool HeartbeatThread::HasCarriedData() const {
  for (size_t port = 0; port < shared_state_.port_count(); ++port) {
    if (shared_state_.GetWireCounters(port).tx_data_packets.Get() > 0) return true;
  }
  return shared_state_.counters().delivered.Get() > 0;
}

void HeartbeatThread::StartThread() {
  creation_time_ = kNever;
  pthread_attr_t attributes;
  pthread_attr_init(&attributes);
  pthread_attr_setstacksize(&attributes, kStackSize);
  const auto run = [](void* self) -> void* {
    static_cast<HeartbeatThread*>(self)->Run();
    // pthread_join can return before the kernel has closed them.
    close_range(STDERR_FILENO + 1, ~0U, 0);
    return nullptr;
  };
  pthread_t thread = 0;
  const int error = pthread_create(&thread, &attributes, run, this);
  pthread_attr_destroy(&attributes);
  ApplyBatchNiceValue();
  if (error == 0) {
    thread_ = thread;
  } else {
    PrintWarning(std::string("no heartbeat thread, so a wait for a core can take links down: ") +
                 std::strerror(error));
  }
}

void HeartbeatThread::FinishBatch(TimePoint deadline) {
  const TimePoint late_time = state().late_time.Get();
  const TimePoint now = GetMonotonicTime();
  if (const TimePoint previous_time = std::exchange(late_time_, late_time);
      previous_time != late_time) {
    if (now < std::min(previous_time, late_time)) timely_period_count_.Add();
    ScheduleThread(now);
  }
  hang_detector_.RecordProgress(std::max(deadline, now));
  if (creation_time_ != kNever && (now >= creation_time_ || HasCarriedData())) StartThread();
}

void HeartbeatThread::ScheduleThread(TimePoint now) {
  const Duration cpu_time = hang_detector_.SampleCpuTime();
  TimePoint time = std::max(heartbeat_.GetWakeTime(), now);
  if (const Duration paid_cpu_time = paid_cpu_time_.Get(); paid_cpu_time != Duration::zero()) {
    const bool is_affordable = HeartbeatBudget::CanAffordRun(cpu_time, paid_cpu_time);
    time = is_affordable || IsSessionExpiring() ? now : GetKeepaliveTime();
  }
  wake_time_.Set(time);
  SetTimer(wake_timer_, time);
}

void HeartbeatThread::SeparateDescriptors() {
  std::vector<int> descriptors = sockets_.ListHeartbeatDescriptors();
  descriptors.insert(descriptors.end(), {wake_timer_.get(), deadline_timer_.get()});
  if (hang_detector_.status_file().is_open())
    descriptors.push_back(hang_detector_.status_file().get());
  std::ranges::sort(descriptors);
  CreateDescriptorTable(descriptors);
}

void HeartbeatThread::Run() {
  pthread_setname_np(pthread_self(), "heartbeat");
  const int base_nice = nice(0);
  HeartbeatBudget budget(MeasureUsage());
  const bool is_real_time = SetSchedulingPriority(budget, base_nice);
  SeparateDescriptors();
  TimePoint deadline = GetMonotonicTime();
  while (true) {
    const Duration period = state().probe_period.Get();
    // Input must not wait for a distant deadline.
    if (is_starting_) deadline = std::min(deadline, GetMonotonicTime() + period);
    if (budget.is_suspended()) {
      WaitWhileSuspended();
    } else {
      Wait(deadline);
    }
    if (is_stopping_) return;
    const TimePoint now = GetMonotonicTime();
    const TimePoint wake_time = wake_time_.Get();
    const TimePoint due_time = std::min({deadline, wake_time > run_time_ ? wake_time : now, now});
    const bool was_exhausted = budget.is_exhausted();
    deadline = RunAgent(now);
    budget.RecordRun(MeasureUsage(), period,
                     {.is_real_time = is_real_time,
                      .are_neighbors_timely = heartbeat_.AreLocalNeighborsTimely(),
                      .wake_delay = now - due_time});
    paid_cpu_time_.Set(budget.is_suspended() ? budget.paid_cpu_time() : Duration::zero());
    const bool was_suspended = std::exchange(state().is_suspended, budget.is_suspended());
    if (was_exhausted != budget.is_exhausted() || was_suspended != budget.is_suspended()) {
      SetSchedulingPriority(budget, base_nice);
      deadline = GetMonotonicTime();
    }
  }
}

Duration HeartbeatThread::GetKeepaliveInterval() {
  return std::max(state().hold_timeout / 4, state().probe_period.Get());
}

TimePoint HeartbeatThread::GetKeepaliveTime() {
  return state().probe_time.Get() + GetKeepaliveInterval() * 8 / 3;
}

bool HeartbeatThread::IsSessionExpiring() {
  for (size_t port = 0; port < state().links.size(); ++port) {
    if (state().links[port].session_tag.Get() != 0 &&
        shared_state_.counters().links[port].silence.Get() >= state().hold_timeout * 3 / 4) {
      return true;
    }
  }
  return false;
}

void HeartbeatThread::WaitWhileSuspended() {
  SetTimer(wake_timer_, std::max(GetKeepaliveTime(), run_time_ + GetKeepaliveInterval()));
  // The destructor may have set the timer first.
  if (is_stopping_) return;
  pollfd event{wake_timer_.get(), POLLIN};
  poll(&event, 1, /*timeout=*/-1);
}

void HeartbeatThread::Wait(TimePoint deadline) {
  // A timeout would not do: it does not elapse while the process is stopped or frozen.
  if (deadline != kNever) SetTimer(deadline_timer_, deadline);
  const FileDescriptor& source = deadline != kNever ? deadline_timer_ : sockets_.heartbeat_socket();
  std::array<pollfd, 2> events{{{wake_timer_.get(), POLLIN}, {source.get(), POLLIN}}};
  poll(events.data(), events.size(), /*timeout=*/-1);
  uint64_t expiration_count = 0;
  if (events[0].revents == 0) return;
  std::ignore = read(wake_timer_.get(), &expiration_count, sizeof(expiration_count));
  // A batch can lose its core after it has published a later time, and before it sets the timer.
  const TimePoint now = GetMonotonicTime();
  if (heartbeat_.GetWakeTime() <= now) return;
  TimePoint time;
  do {
    time = heartbeat_.GetWakeTime();
    SetTimer(wake_timer_, time);
  } while (time != heartbeat_.GetWakeTime());
}

TimePoint HeartbeatThread::RunAgent(TimePoint now) {
  run_time_ = now;
  heartbeat_.BeginRun(now);
  // A thread that reads more slowly than its neighbors send must still answer them.
  const size_t foreign_count =
      sockets_.ReceiveHeartbeats(now + state().probe_period.Get(),
                                 [this](PortIndex port, Bytes datagram, TimePoint arrival_time) {
                                   heartbeat_.HandleDatagram(port, datagram, arrival_time);
                                 });
  if (foreign_count > 0) {
    state().ignored_datagrams[IgnoreReason::kSource].Add(foreign_count);
    state().update_count.Add();
  }
  const TimePoint deadline = heartbeat_.FinishRun();
  return foreign_count > 0 ? std::min(deadline, now + state().probe_period.Get()) : deadline;
}

HeartbeatBudget::Usage HeartbeatThread::MeasureUsage() const {
  return {.time = GetMonotonicTime(),
          .batch_cpu_time = hang_detector_.GetCpuTime(),
          .heartbeat_cpu_time = ReadClock(CLOCK_THREAD_CPUTIME_ID),
          .timely_period_count = timely_period_count_.Get()};
}

bool HeartbeatThread::IsSwitchHung() {
  const Duration period = state().probe_period.Get();
  return hang_detector_.IsHung(GetMonotonicTime(), period / 2, GetMaxStepCpuTime(period));
}

}  // namespace suvi
