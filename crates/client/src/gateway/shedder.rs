//! Has the kernel drop the packets that could only be read and thrown away.
//!
//! While the buffer is full and the salvage file takes no more, reading costs the time that the stream needs in order to
//! make room. So a socket filter drops most packets of the size that samples come in. Stops and descriptors have other
//! sizes, and enough of the rest still come for each antenna to vote. See journal/bugs/B422-overload.md.

use std::net::UdpSocket;
use std::sync::Arc;
use std::time::Duration;

use nix::libc::{
    BPF_ABS, BPF_ALU, BPF_JEQ, BPF_JGE, BPF_JMP, BPF_LD, BPF_LEN, BPF_MOD, BPF_RET, BPF_SUB, SKF_AD_OFF,
    SKF_AD_RANDOM,
};
use retune_gateway::Settings;
use socket2::{SockFilter, SockRef};

/// So many packets a second still come for each lane.
const VOTES_A_SECOND: f64 = 50.0;
/// If it must let a greater share than this pass, it would save too little.
const MAX_SHARE: f64 = 0.25;
/// A filter is compiled each time, so none is set sooner after the last.
const MIN_INTERVAL: Duration = Duration::from_millis(20);
const UDP_HEADER_BYTES: u32 = 8;

pub(super) struct Shedder {
    socket: Arc<UdpSocket>,
    /// The share of the packets that must pass, for each byte of their size.
    share_per_byte: f64,
    is_shedding: bool,
    /// When it may next begin.
    due: Duration,
}

impl Shedder {
    pub fn new(socket: Arc<UdpSocket>, settings: &Settings) -> Shedder {
        let votes = VOTES_A_SECOND * settings.tiling.lanes() as f64;
        let share_per_byte = votes / settings.bytes_in(Duration::from_secs(1)) as f64;
        Shedder { socket, share_per_byte, is_shedding: false, due: Duration::ZERO }
    }

    /// `packet_bytes` is the size of the longest packet that has just come, or 0.
    pub fn update(&mut self, now: Duration, is_all_lost: bool, packet_bytes: usize) {
        let (socket, share) = (SockRef::from(&*self.socket), self.share_per_byte * packet_bytes as f64);
        if self.is_shedding && !is_all_lost {
            self.is_shedding = socket.detach_filter().is_err();
        } else if !self.is_shedding
            && is_all_lost
            && now >= self.due
            && packet_bytes > 0
            && share <= MAX_SHARE
        {
            // A system that has no such filters is only slower for it.
            self.is_shedding = socket.attach_filter(&filter(packet_bytes as u32, share)).is_ok();
            self.due = now + MIN_INTERVAL;
        }
    }
}

/// Passes a `share` of the messages that are whole packets of this size, and all others. The kernel may have coalesced several.
fn filter(packet_bytes: u32, share: f64) -> [SockFilter; 8] {
    let step = |code: u32, value: u32| SockFilter::new(code as u16, 0, 0, value);
    let skip_unless =
        |test: u32, value: u32, steps: u8| SockFilter::new((BPF_JMP | test) as u16, 0, steps, value);
    [
        step(BPF_LD | BPF_LEN, 0),
        step(BPF_ALU | BPF_SUB, UDP_HEADER_BYTES),
        step(BPF_ALU | BPF_MOD, packet_bytes),
        skip_unless(BPF_JEQ, 0, 3),
        step(BPF_LD | BPF_ABS, (SKF_AD_OFF + SKF_AD_RANDOM).cast_unsigned()),
        skip_unless(BPF_JGE, (share * f64::from(u32::MAX)) as u32, 1),
        step(BPF_RET, 0),
        step(BPF_RET, u32::MAX),
    ]
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn it_drops_only_packets_of_the_usual_size_and_only_while_they_would_be_lost() {
        let socket = Arc::new(UdpSocket::bind("127.0.0.1:0").unwrap());
        socket.connect(socket.local_addr().unwrap()).unwrap();
        let mut shedder =
            Shedder { socket: socket.clone(), share_per_byte: 0.0, is_shedding: false, due: Duration::ZERO };
        let firsts = [false, true, false].map(|is_all_lost| {
            shedder.update(Duration::ZERO, is_all_lost, 1000);
            [1000, 999].into_iter().for_each(|bytes| _ = socket.send(&[0; 1000][..bytes]).unwrap());
            let heard = std::iter::repeat_with(|| socket.recv(&mut [0; 1000]).unwrap());
            heard.take_while(|&bytes| bytes != 999).count()
        });
        assert_eq!(firsts, [1, 0, 1]);
    }
}
