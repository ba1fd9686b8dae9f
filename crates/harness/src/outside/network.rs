//! Partitions and bad links between processes that all talk over loopback.
//!
//! The trial has a network namespace to itself, so nothing else on the machine is touched or counted, and
//! nothing is left behind. Each process runs under a group id of its own, its *host*. The firewall marks
//! every connection with the hosts at its two ends, and so every packet with its sender and receiver.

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
    /// Nothing passes from the first of a pair to the second.
    Cut(Vec<(Host, Host)>),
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

    /// Replaces all rules at once. A packet's mark has its sender above and its receiver below.
    fn apply(&self) -> Result<()> {
        let mut rules = vec!["*mangle".to_string()];
        for &host in &self.hosts {
            let (low, high) = (format!("{host}/0xffff"), format!("{}/0xffff0000", u32::from(host) << 16));
            let sent = format!("-A OUTPUT -m owner --gid-owner {host} -m conntrack --ctdir");
            rules.push(format!("{sent} ORIGINAL -j CONNMARK --set-xmark {high}"));
            rules.push(format!("{sent} REPLY -j CONNMARK --set-xmark {low}"));
            let reply = "-A POSTROUTING -m conntrack --ctdir REPLY -m connmark --mark";
            rules.push(format!("{reply} {low} -j MARK --set-xmark {high}"));
            rules.push(format!("{reply} {high} -j MARK --set-xmark {low}"));
        }
        rules.push("-A POSTROUTING -m conntrack --ctdir ORIGINAL -j CONNMARK --restore-mark".into());
        // Packets are dropped as they arrive: a drop on the way out would tell the sender.
        let (mut queues, mut limits) = (vec![], vec![]);
        for (&number, harm) in &self.harms {
            match *harm {
                Harm::Cut(ref pairs) => {
                    let marks: BTreeSet<_> =
                        pairs.iter().map(|&(a, b)| u32::from(a) << 16 | u32::from(b)).collect();
                    rules.extend(marks.iter().map(|mark| format!("-A INPUT -m mark --mark {mark} -j DROP")));
                }
                Harm::Link { host, rate, loss, delay } => {
                    let ways = [format!("{}/0xffff0000", u32::from(host) << 16), format!("{host}/0xffff")];
                    for (way, (mark, class)) in ways.iter().zip(classes(number)).enumerate() {
                        let these = format!("-m mark --mark {mark}");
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
