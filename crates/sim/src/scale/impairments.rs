//! What a busy network does to messages beyond queueing them: it delays them, loses packets, and has slow paths.

use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};
use std::time::Duration;

use retune_protocol::Time;

use super::network::Pid;
use crate::chance::{Chance, ms};

/// TCP sends a lost packet again after this long, and after twice as long for each further loss.
const RETRANSMISSION_TIMEOUT: Duration = ms(250);
/// Losses come in bursts, so the chance that the packet is lost again is high.
const REPEATED_LOSS: f64 = 0.05;
/// A path that is slow stays so for this long. Each of its connections then carries so many bytes a second.
const SLOW_SPELL: Duration = ms(3000);
const SLOW_PATH_RATE: f64 = 2e6;
/// A path that has stalled carries nothing until the end of a spell of this length.
const STALL_SPELL: Duration = ms(2000);

pub struct Impairments {
    /// Added to every message between two machines.
    pub latency: Duration,
    /// The part of those messages that wait for a retransmission timeout.
    pub losses: f64,
    /// The part of the paths that are slow at any time.
    pub slow_paths: f64,
    /// The part that have stalled.
    pub stalled_paths: f64,
    /// Bytes a second that one connection can get of a link.
    pub connection_rate: f64,
    seed: u64,
    chance: Chance,
}

impl Impairments {
    pub fn none(seed: u64) -> Impairments {
        let (latency, losses, slow_paths, stalled_paths) = Default::default();
        let chance = Chance::new(seed, 2);
        Impairments {
            latency,
            losses,
            slow_paths,
            stalled_paths,
            connection_rate: f64::INFINITY,
            seed,
            chance,
        }
    }

    /// How long one connection between these machines takes for so many bytes.
    pub fn transfer_time(&self, now: Time, from: Pid, to: Pid, bytes: usize) -> Duration {
        let is_slow = self.is_among(self.slow_paths, from, to, now.div_duration_f64(SLOW_SPELL) as u64);
        let rate = self.connection_rate.min(if is_slow { SLOW_PATH_RATE } else { f64::INFINITY });
        Duration::from_secs_f64(bytes as f64 / rate)
    }

    /// The first moment from `now` on at which the path between these machines carries anything.
    pub fn end_of_stall(&self, now: Time, from: Pid, to: Pid) -> Time {
        let spell = now.div_duration_f64(STALL_SPELL) as u32;
        if self.is_among(self.stalled_paths, from, to, spell.into()) {
            STALL_SPELL * (spell + 1)
        } else {
            now
        }
    }

    /// Whether a path is one of this `part` of all, which are drawn anew for each spell.
    fn is_among(&self, part: f64, from: Pid, to: Pid, spell: u64) -> bool {
        let draw = || BuildHasherDefault::<DefaultHasher>::new().hash_one((self.seed, from, to, spell));
        part > 0.0 && (draw() as f64) < part * u64::MAX as f64
    }

    /// How long the next message is held up by lost packets.
    pub fn draw_retransmissions(&mut self) -> Duration {
        let (mut delay, mut odds) = (Duration::ZERO, self.losses);
        while odds > 0.0 && self.chance.odds(odds.min(1.0)) {
            (delay, odds) = (2 * delay + RETRANSMISSION_TIMEOUT, REPEATED_LOSS);
        }
        delay
    }
}
