//! Counts the bytes that pass between chosen processes over loopback, by the kernel's counters for each socket.

use std::collections::{BTreeMap, HashMap};
use std::process::Command;

/// The TCP payload that has passed between processes of the same group.
#[derive(Default)]
pub struct TrafficWithinGroups {
    /// The bytes that each socket has received, by its inode. A closed socket keeps its last reading.
    received: BTreeMap<u64, u64>,
}

/// One end of a connection.
struct Socket<'a> {
    local: &'a str,
    peer: &'a str,
    inode: u64,
    received: u64,
}

impl TrafficWithinGroups {
    /// The total so far, given each process's id and group. It is `None` without the tool `ss`.
    pub fn read(&mut self, processes: impl Iterator<Item = (u32, usize)>) -> Option<u64> {
        let listing = Command::new("ss").args(["-HOtine", "state", "established"]).output().ok()?;
        let groups = processes.flat_map(|(pid, group)| inodes_of(pid).map(move |inode| (inode, group)));
        let listing = String::from_utf8(listing.stdout).ok().filter(|_| listing.status.success())?;
        Some(self.count(&listing, &groups.collect()))
    }

    fn count(&mut self, listing: &str, groups: &HashMap<u64, usize>) -> u64 {
        let sockets = listing.lines().filter_map(Socket::parse);
        let sockets = Vec::from_iter(sockets.filter_map(|it| Some((groups.get(&it.inode)?, it))));
        let ends: HashMap<_, _> = sockets.iter().map(|(group, it)| ((it.local, it.peer), group)).collect();
        let within = sockets.iter().filter(|(group, it)| ends.get(&(it.peer, it.local)) == Some(&group));
        self.received.extend(within.map(|(_, it)| (it.inode, it.received)));
        self.received.values().sum()
    }
}

impl Socket<'_> {
    fn parse(line: &str) -> Option<Socket<'_>> {
        let number = |key| line.split_whitespace().find_map(|word| word.strip_prefix(key)?.parse().ok());
        // The lengths of the two queues come first.
        let mut addresses = line.split_whitespace().skip(2);
        let (local, peer) = (addresses.next()?, addresses.next()?);
        Some(Socket { local, peer, inode: number("ino:")?, received: number("bytes_received:").unwrap_or(0) })
    }
}

fn inodes_of(pid: u32) -> impl Iterator<Item = u64> {
    std::fs::read_dir(format!("/proc/{pid}/fd")).into_iter().flatten().filter_map(|file| {
        let target = std::fs::read_link(file.ok()?.path()).ok()?;
        target.to_str()?.strip_prefix("socket:[")?.strip_suffix(']')?.parse().ok()
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_connections_within_a_group_count_and_they_count_after_closing() {
        let listing = "0 0 127.0.0.1:1 127.0.0.2:9 ino:11 sk:1 cubic bytes_sent:500 bytes_received:7\n\
                       0 0 127.0.0.2:9 127.0.0.1:1 ino:12 sk:2 cubic bytes_sent:7 bytes_received:500\n\
                       0 0 127.0.0.1:2 127.0.0.2:9 ino:13 sk:3 cubic bytes_sent:9000\n\
                       0 0 127.0.0.2:9 127.0.0.1:2 ino:14 sk:4 cubic bytes_received:9000";
        let groups = HashMap::from([(11, 0), (12, 0), (13, 1), (14, 0)]);
        let mut traffic = TrafficWithinGroups::default();
        assert_eq!(traffic.count(listing, &groups), 507);
        assert_eq!(traffic.count("", &groups), 507);
    }
}
