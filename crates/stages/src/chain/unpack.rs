//! Widens samples of 2, 4 or 10 bits, so that links and disks can carry them packed.

use retune_formats::Unpacking;
use retune_graph::{
    Axis, BYTE, CHANNEL, Chain, Definition, Diagnostic, Elem, Fault, Firing, Graph, Interval, MAX_COUNT, Op,
    Recipe, Shape, Site, Stage,
};

use super::Variant;
use super::kernels::downcast;

pub fn unpack(site: &Site) -> Result<Definition, Diagnostic> {
    let ([read], code) = (site.expect_reads()?, Code::of(site)?);
    if read.shape.elem != Elem::U8 {
        return Err(site.read_error(
            0,
            "packed samples come in `u8`",
            "declare the input so, as in `u8[antenna=64, byte=5]`",
        ));
    }
    let mut axes = read.shape.axes.clone();
    let bytes = axes.pop_if(|axis| axis.name == BYTE).map_or(1, |axis| axis.len);
    if axes.iter().any(|axis| axis.name == BYTE) {
        return Err(site.read_error(0, "`byte` must be the last axis", "`transpose` the stream first"));
    }
    let (is_complex, new_axis) =
        (site.optional("complex")?.unwrap_or(false), site.optional::<String>("axis")?);
    let places = read.shape.elements() / bytes;
    let op = Unpack { code, is_complex, bytes, places, is_along_time: new_axis.is_none() };
    if !(8 * bytes).is_multiple_of(op.sample_bits()) {
        let message = format!("{} bits are not whole samples of {}", 8 * bytes, op.sample_bits());
        return Err(site.read_error(
            0,
            message,
            "give the token a last axis `byte` whose length is a multiple of 5",
        ));
    }
    if op.samples() > MAX_COUNT {
        return Err(site.read_error(0, "these bytes hold too many samples", "shorten the axis `byte`"));
    }
    let definition = Definition::new(op).read(1, 1).independent(axes.iter().map(|axis| axis.name.clone()));
    let Some(name) = new_axis else {
        let samples = Shape { elem: op.elem(), axes };
        return Ok(definition
            .write(op.samples() as u64, samples)
            .bounded(code.bounds())
            .keeping_frequencies());
    };
    let is_name = name.starts_with(|c: char| c.is_ascii_alphabetic())
        && name.chars().all(|c| c.is_ascii_alphanumeric() || c == '_');
    if !is_name || axes.iter().any(|axis| axis.name == name) {
        let message = format!("`{name}` is no name for a new axis of {}", read.shape);
        return Err(site.argument_error("axis", message, "give a name alone, such as \"channel\""));
    }
    axes.push(Axis { name, len: op.samples() });
    Ok(definition.write(1, Shape { elem: op.elem(), axes }).bounded(code.bounds()))
}

/// How a stage reads packed bytes, if it is an `unpack`.
pub(crate) fn unpacking(graph: &Graph, stage: &Stage, is_channelized: bool) -> Option<Unpacking> {
    let &Unpack { code, is_complex, .. } = downcast(&*stage.op)?;
    let samples = &graph[stage.writes.first()?.stream];
    let channels = samples.shape.axis(CHANNEL).map(|it| samples.shape.axes[it].len);
    // Gateways link only if they expect the same, so a replacement's stage has the name that its own file gives it.
    let own_name = stage.life.guest.and(stage.name.split_once('.')).map_or(&*stage.name, |(_, own)| own);
    Some(Unpacking {
        stage: own_name.into(),
        bits: code.bits,
        is_complex,
        is_little_endian: code.is_little_endian,
        is_signed: code.coding == Coding::Signed,
        channels: channels.or(is_channelized.then_some(1)),
    })
}

/// How numbers are packed in a row of bytes.
#[derive(Clone, Copy, Debug)]
pub(super) struct Code {
    pub bits: usize,
    /// Whether the first number begins at the lowest bit of the first byte, and not at the highest.
    pub is_little_endian: bool,
    pub coding: Coding,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub(super) enum Coding {
    /// Two's complement.
    Signed,
    /// Offset binary.
    Offset,
    /// The odd numbers in order, which lie evenly around zero.
    Odd,
}

impl Code {
    fn of(site: &Site) -> Result<Code, Diagnostic> {
        let bits = site.get("bits")?;
        if ![2, 4, 10].contains(&bits) {
            let help = "samples of 8 or 16 bits need no unpacking";
            return Err(site.argument_error("bits", "`bits` must be 2, 4 or 10", help));
        }
        let codings = [("signed", Coding::Signed), ("offset", Coding::Offset), ("odd", Coding::Odd)];
        Ok(Code {
            bits,
            is_little_endian: site.choice("bit_order", &[("big", false), ("little", true)])?.unwrap_or(false),
            coding: site.choice("coding", &codings)?.unwrap_or(Coding::Signed),
        })
    }

    /// Of a number once it is unpacked.
    #[inline(always)]
    pub fn number_bytes(self) -> usize {
        self.bits.div_ceil(8)
    }

    pub fn value(self, code: u16) -> i16 {
        let (code, half) = (code.cast_signed(), 1 << (self.bits - 1));
        match self.coding {
            Coding::Signed => (code ^ half) - half,
            Coding::Offset => code - half,
            Coding::Odd => 2 * (code - half) + 1,
        }
    }

    fn bounds(self) -> Interval {
        let half = 1 << (self.bits - 1);
        match self.coding {
            Coding::Odd => Interval::new(1 - 2 * half, 2 * half - 1),
            _ => Interval::new(-half, half - 1),
        }
    }

    pub fn largest(self) -> i16 {
        self.value(((1 << self.bits) - 1) >> usize::from(self.coding == Coding::Signed))
    }

    pub fn number(self, row: &[u8], index: usize) -> i16 {
        let (byte, bit) = (index * self.bits / 8, index * self.bits % 8);
        let pair = [row[byte], row.get(byte + 1).copied().unwrap_or(0)];
        let code = match self.is_little_endian {
            true => u16::from_le_bytes(pair) >> bit,
            false => u16::from_be_bytes(pair) >> (16 - self.bits - bit),
        };
        self.value(code % (1 << self.bits))
    }
}

#[derive(Clone, Copy, Debug)]
pub(super) struct Unpack {
    pub code: Code,
    is_complex: bool,
    /// Of each place of a token that it reads. A place is an index of every axis but `byte`.
    pub bytes: usize,
    places: usize,
    /// Otherwise a place's samples lie along a new last axis.
    pub is_along_time: bool,
}

impl Unpack {
    /// The numbers in a sample.
    pub fn parts(self) -> usize {
        1 + usize::from(self.is_complex)
    }

    pub fn sample_bits(self) -> usize {
        self.parts() * self.code.bits
    }

    /// In each place of a token that it reads.
    pub fn samples(self) -> usize {
        8 * self.bytes / self.sample_bits()
    }

    pub fn elem(self) -> Elem {
        [[Elem::I8, Elem::Ci8], [Elem::I16, Elem::Ci16]][self.code.number_bytes() - 1][self.parts() - 1]
    }
}

impl Op for Unpack {
    fn fire(&self, firing: Firing<'_>) -> Result<(), Fault> {
        let (rows, parts, width) =
            (firing.reads[0].bytes.chunks(self.bytes), self.parts(), self.code.number_bytes());
        let (places, samples) = (rows.len(), self.samples());
        for (place, row) in rows.enumerate() {
            for sample in 0..samples {
                let at = if self.is_along_time { sample * places + place } else { place * samples + sample };
                for part in 0..parts {
                    let number = self.code.number(row, sample * parts + part).to_le_bytes();
                    firing.writes[0].bytes[(at * parts + part) * width..][..width]
                        .copy_from_slice(&number[..width]);
                }
            }
        }
        Ok(())
    }

    fn seconds(&self) -> f64 {
        self.places as f64 * (self.samples() * self.elem().bytes()) as f64 * 0.25e-9
    }

    fn is_unpacker(&self) -> bool {
        true
    }

    fn recipe(&self, chain: &Chain<'_>) -> Option<Box<dyn Recipe>> {
        Variant::in_use().recipe(chain)
    }
}
