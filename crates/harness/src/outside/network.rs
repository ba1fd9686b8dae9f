//! Partitions and bad links between processes that all talk over loopback.
//!
//! The trial has a network namespace to itself, so nothing else on the machine is touched or counted, and
//! nothing is left behind. Each process runs under a group id of its own, its *host*. The firewall marks
//! every connection with the hosts at its two ends, once. After that a packet meets two rules while there is no harm,
//! however many hosts there are.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use nix::mount::{MsFlags, mount};
use nix::sched::{CloneFlags, unshare};

use super::tool;

pub type Host = u16;

/// Moves this thread, and whatever it starts from now on, into a network of its own, with mounts of its
/// own too. It needs root.
pub fn go_private() -> Result<()> {
    // Without the tool, the new network could not be brought up, and there is no way back.
    tool(&["ip", "-V"], "")?;
    unshare(CloneFlags::CLONE_NEWNET | CloneFlags::CLONE_NEWNS).context("cannot make a network namespace")?;
    mount(None::<&str>, "/", None::<&str>, MsFlags::MS_REC | MsFlags::MS_SLAVE, None::<&str>)?;
    tool(&["ip", "link", "set", "lo", "up"], "")
}

#[derive(Clone, Debug)]
pub enum Harm {
    /// Nothing passes from any host of `from` to any of `to`.
    Cut { from: Vec<Host>, to: Vec<Host> },
    /// Each way: at most `rate` bytes a second, a share of packets lost, and the rest late by `delay`.
    Link { host: Host, rate: Option<f64>, loss: f64, delay: f64 },
}

/// The conditions in a private network.
pub struct Network {
    hosts: Vec<Host>,
    harms: BTreeMap<u16, Harm>,
    /// Each harm's delay line runs for as long as it is held here.
    lines: BTreeMap<u16, Arc<()>>,
    next: u16,
}

impl Network {
    /// Must come before the hosts make any connection.
    pub fn new(hosts: Vec<Host>) -> Result<Network> {
        tool(&["tc", "qdisc", "add", "dev", "lo", "root", "handle", "1:", "htb"], "")?;
        let network = Network { hosts, harms: BTreeMap::new(), lines: BTreeMap::new(), next: 1 };
        network.apply()?;
        Ok(network)
    }

    /// Returns a number by which to heal them.
    pub fn impose(&mut self, harms: Vec<Harm>) -> Result<Vec<u16>> {
        let mut numbers = vec![];
        for harm in harms {
            let number = self.next;
            self.next += 1;
            if let Harm::Link { rate, delay, .. } = harm {
                rate.into_iter().try_for_each(|rate| add_classes(number, rate))?;
                if delay > 0.0 {
                    self.lines.insert(number, delay_line(number, Duration::from_secs_f64(delay))?);
                }
            }
            self.harms.insert(number, harm);
            numbers.push(number);
        }
        self.apply().map(|()| numbers)
    }

    pub fn heal(&mut self, numbers: &[u16]) -> Result<()> {
        self.harms.retain(|number, _| !numbers.contains(number));
        self.apply()?;
        self.lines.retain(|number, _| !numbers.contains(number));
        Ok(())
    }

    /// The rules by which a connection is marked with each host, as that sends its first packet.
    fn marking(&self) -> Vec<String> {
        let (Some(first), Some(last)) = (self.hosts.iter().min(), self.hosts.iter().max()) else {
            return vec![];
        };
        let mut rules = vec![];
        for Direction { name, sender, .. } in DIRECTIONS {
            let unmarked =
                format!("-m connmark --mark {} -m conntrack --ctdir {name}", Hosts::one(0).mark(sender));
            rules.push(format!("-N {name}"));
            rules.push(format!("-A OUTPUT {unmarked} -m owner --gid-owner {first}-{last} -j {name}"));
            rules.extend(self.hosts.iter().map(|&host| {
                let mark = Hosts::one(host).mark(sender);
                format!("-A {name} -m owner --gid-owner {host} -j CONNMARK --set-xmark {mark}")
            }));
        }
        rules
    }

    /// Replaces all rules at once.
    fn apply(&self) -> Result<()> {
        let mut rules = vec!["*mangle".to_string()];
        rules.extend(self.marking());
        // Packets are dropped as they arrive: a drop on the way out would tell the sender.
        let (mut queues, mut limits) = (vec![], vec![]);
        for (&number, harm) in &self.harms {
            match *harm {
                Harm::Cut { ref from, ref to } => rules.extend(cut(number, from, to)),
                Harm::Link { host, rate, loss, delay } => {
                    for (way, direction) in [0, 1].into_iter().flat_map(|way| DIRECTIONS.map(|it| (way, it)))
                    {
                        let these =
                            direction.with(Hosts::one(host), [direction.sender, direction.receiver][way]);
                        let class = &classes(number)[way];
                        if let Some(rate) = rate {
                            let rule = format!("-A POSTROUTING {these} -j CLASSIFY --set-class {class}");
                            limits.push((Reverse(rate as u64), way, rule));
                        }
                        if loss > 0.0 {
                            let unlucky = format!("-m statistic --mode random --probability {loss}");
                            rules.push(format!("-A INPUT {these} {unlucky} -j DROP"));
                        }
                        if delay > 0.0 {
                            queues.push(format!(
                                "-A INPUT {these} -j NFQUEUE --queue-num {number} --queue-bypass"
                            ));
                        }
                    }
                }
            }
        }
        // A packet has one class, that of the last rule: the narrower end's, and between equals the receiver's.
        limits.sort();
        rules.extend(limits.into_iter().map(|(.., rule)| rule));
        // A queued packet meets no further rule, so those go last.
        rules.extend(queues);
        tool(&["iptables-restore"], &(rules.join("\n") + "\nCOMMIT\n"))
    }
}

/// One way along a connection, with the bits at which the connection's mark has the sender and the receiver.
#[derive(Clone, Copy)]
struct Direction {
    name: &'static str,
    sender: u32,
    receiver: u32,
}

const DIRECTIONS: [Direction; 2] = [
    Direction { name: "ORIGINAL", sender: Host::BITS, receiver: 0 },
    Direction { name: "REPLY", sender: 0, receiver: Host::BITS },
];

impl Direction {
    /// Matches the packets that go this way, and have one of `hosts` at `end`.
    fn with(self, hosts: Hosts, end: u32) -> String {
        format!("-m connmark --mark {} -m conntrack --ctdir {}", hosts.mark(end), self.name)
    }
}

/// The hosts that differ from `first` only in so many low bits, like a subnet. One rule matches them all.
#[derive(Clone, Copy, Debug, PartialEq)]
struct Hosts {
    first: Host,
    bits: u32,
}

impl Hosts {
    fn one(first: Host) -> Hosts {
        Hosts { first, bits: 0 }
    }

    /// The fewest that have exactly these hosts between them.
    fn covering(hosts: &[Host]) -> Vec<Hosts> {
        let mut all: Vec<Hosts> = vec![];
        for &host in BTreeSet::from_iter(hosts) {
            let mut new = Hosts::one(host);
            while let Some(twin) =
                all.pop_if(|it| it.bits == new.bits && it.first ^ new.first == 1 << new.bits)
            {
                new = Hosts { bits: twin.bits + 1, ..twin };
            }
            all.push(new);
        }
        all
    }

    fn mark(self, end: u32) -> String {
        format!("{:#x}/{:#x}", u32::from(self.first) << end, u32::from(Host::MAX << self.bits) << end)
    }
}

/// The rules of a [`Harm::Cut`].
fn cut(number: u16, from: &[Host], to: &[Host]) -> Vec<String> {
    let mut rules = vec![];
    for direction in DIRECTIONS {
        let chain = format!("CUT{number}{}", direction.name);
        let matches = |hosts, end| Hosts::covering(hosts).into_iter().map(move |it| direction.with(it, end));
        rules.push(format!("-N {chain}"));
        rules.extend(matches(from, direction.sender).map(|these| format!("-A INPUT {these} -j {chain}")));
        rules.extend(matches(to, direction.receiver).map(|these| format!("-A {chain} {these} -j DROP")));
    }
    rules
}

/// The traffic classes of a harm: what its host sends, and what it receives.
fn classes(number: u16) -> [String; 2] {
    [2 * number, 2 * number + 1].map(|class| format!("1:{class:x}"))
}

fn add_classes(number: u16, rate: f64) -> Result<()> {
    let commands = classes(number).map(|class| {
        // Loopback's packets are of 64 kB, and a burst must hold a few.
        format!("class add dev lo parent 1: classid {class} htb rate {rate:.0}bps burst 256k cburst 256k quantum 65536\n")
    });
    tool(&["tc", "-batch", "-"], &commands.concat())
}

/// Holds back every packet of a firewall queue, until the result is dropped. It needs no netem.
fn delay_line(number: u16, delay: Duration) -> Result<Arc<()>> {
    let mut queue = nfq::Queue::open()?;
    queue.bind(number).context("cannot delay packets; the kernel needs NFQUEUE")?;
    queue.set_copy_range(number, 0)?;
    queue.set_recv_gso(number, true)?;
    queue.set_queue_max_len(number, 1 << 16)?;
    queue.set_fail_open(number, true)?;
    queue.set_nonblocking(true);
    let handle = Arc::new(());
    let wanted = Arc::downgrade(&handle);
    std::thread::spawn(move || {
        let mut held = VecDeque::new();
        while wanted.strong_count() > 0 || !held.is_empty() {
            held.extend(std::iter::from_fn(|| queue.recv().ok()).map(|packet| (Instant::now(), packet)));
            while let Some((_, mut packet)) = held.pop_front_if(|(since, _)| since.elapsed() >= delay) {
                packet.set_verdict(nfq::Verdict::Accept);
                let _ = queue.verdict(packet);
            }
            std::thread::sleep(Duration::from_micros(200));
        }
    });
    Ok(handle)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_thousand_hosts_are_matched_exactly_by_a_few_rules() {
        let hosts: Vec<Host> = (40_003..41_003).filter(|&host| host != 40_500).collect();
        let covering = Hosts::covering(&hosts);
        let is_matched = |host: &Host| covering.iter().any(|it| host >> it.bits == it.first >> it.bits);
        assert_eq!(Vec::from_iter((0..=Host::MAX).filter(is_matched)), hosts);
        assert!(covering.len() < 25, "{covering:?}");
    }
}
