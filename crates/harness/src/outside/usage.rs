//! What the kernel says that a process or a network has used.

use std::fs::read_to_string;
use std::time::Duration;

use nix::time::ClockId;

use super::cores::Cores;

/// Linux reports processor time in hundredths of a second on every architecture.
const TICKS: f64 = 100.0;

#[derive(Clone, Copy, Debug)]
pub struct Usage {
    pub cpu: f64,
    pub memory: u64,
    pub peak: u64,
}

/// `None` once the process has ended.
pub fn of_process(pid: u32) -> Option<Usage> {
    let stat = read_to_string(format!("/proc/{pid}/stat")).ok()?;
    // The name comes in brackets, and may hold anything. User and system time are 12th and 13th after it.
    let times = stat.rsplit_once(')')?.1.split_whitespace().skip(11).take(2);
    let ticks = times.map(|ticks| ticks.parse::<f64>().ok()).sum::<Option<f64>>()?;
    let status = read_to_string(format!("/proc/{pid}/status")).ok()?;
    let bytes = |key| Some(status.split_once(key)?.1.split_whitespace().next()?.parse::<u64>().ok()? * 1024);
    Some(Usage { cpu: ticks / TICKS, memory: bytes("VmRSS:")?, peak: bytes("VmHWM:")? })
}

/// Bytes sent, headers included, on the chosen interfaces of this thread's network.
pub fn of_network(counts: impl Fn(&str) -> bool) -> u64 {
    let table = read_to_string("/proc/thread-self/net/dev").unwrap_or_default();
    let rows = table.lines().filter_map(|line| line.split_once(':')).filter(|(name, _)| counts(name.trim()));
    rows.filter_map(|(_, counters)| counters.split_whitespace().nth(8)?.parse::<u64>().ok()).sum()
}

/// Seconds for which these cores have run any process, or been taken away by a hypervisor.
pub fn of_cores(cores: &Cores) -> f64 {
    const USER_NICE_SYSTEM_STOLEN: [usize; 4] = [0, 1, 2, 7];
    let table = read_to_string("/proc/stat").unwrap_or_default();
    let rows = table.lines().filter_map(|line| line.strip_prefix("cpu")?.split_once(' '));
    let ours = rows.filter(|(core, _)| core.parse().is_ok_and(|core| cores.0.contains(&core)));
    let columns = ours.flat_map(|(_, ticks)| ticks.split_whitespace().enumerate());
    let busy = columns.filter(|(column, _)| USER_NICE_SYSTEM_STOLEN.contains(column));
    busy.filter_map(|(_, ticks)| ticks.parse::<f64>().ok()).sum::<f64>() / TICKS
}

/// The bytes that this machine could give to a process now.
pub fn available_memory() -> Option<usize> {
    let memory = std::fs::read_to_string("/proc/meminfo").ok()?;
    let line = memory.lines().find_map(|line| line.strip_prefix("MemAvailable:"))?;
    Some(line.trim_end_matches("kB").trim().parse::<usize>().ok()? * 1024)
}

/// Does `work`, and says how many seconds of processor time it took this thread.
pub fn timed<T>(work: impl FnOnce() -> T) -> (T, f64) {
    let now = || Duration::from(ClockId::CLOCK_THREAD_CPUTIME_ID.now().expect("every thread has a clock"));
    let began = now();
    (work(), (now() - began).as_secs_f64())
}
