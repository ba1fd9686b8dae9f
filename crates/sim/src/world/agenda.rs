//! What is to happen, in order. Ties go to whatever was planned first.

use std::cmp::Reverse;
use std::collections::BinaryHeap;
use std::time::Duration;

use retune_protocol::Time;

pub struct Agenda<T> {
    pub now: Time,
    /// Nanoseconds, a serial number and a slot. Events stay in their slots, so that the heap moves little.
    heap: BinaryHeap<Reverse<(u64, u32, u32)>>,
    slots: Vec<Option<T>>,
    free: Vec<u32>,
    serial: u32,
}

impl<T> Agenda<T> {
    pub fn new() -> Agenda<T> {
        Agenda { now: Time::ZERO, heap: BinaryHeap::new(), slots: Vec::new(), free: Vec::new(), serial: 0 }
    }

    pub fn after(&mut self, delay: Duration, event: T) {
        self.at(self.now + delay, event);
    }

    pub fn at(&mut self, time: Time, event: T) {
        let slot = self.free.pop().unwrap_or_else(|| {
            self.slots.push(None);
            self.slots.len() as u32 - 1
        });
        self.slots[slot as usize] = Some(event);
        self.serial = self.serial.wrapping_add(1);
        self.heap.push(Reverse((time.max(self.now).as_nanos() as u64, self.serial, slot)));
    }

    pub fn next(&mut self) -> Option<T> {
        let Reverse((time, _, slot)) = self.heap.pop()?;
        self.now = Duration::from_nanos(time);
        self.free.push(slot);
        self.slots[slot as usize].take()
    }
}
