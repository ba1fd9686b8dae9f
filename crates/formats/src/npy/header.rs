//! The text at the start of a file, which gives the array's type and shape.

use std::fs::File;
use std::io::Read;

use retune_graph::{Elem, Shape};

use super::Problem;

const MAGIC: &[u8] = b"\x93NUMPY";
const LONGEST_TEXT: usize = 1 << 16;
/// Digits of `u64::MAX`: room for the first axis to grow without moving the data.
const GROWTH: usize = 20;

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Header {
    /// NumPy's code for the type, such as `<f4`.
    pub code: String,
    pub dims: Vec<u64>,
}

/// How a file's bytes differ from tokens, which are little-endian and in C order.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Storage {
    pub is_big_endian: bool,
    pub is_fortran_order: bool,
}

/// How to mend an array whose header is not the one wanted. `reshape` keeps the order of the elements, so it would
/// scramble an array whose axes are in another order, and is never advised.
fn advice(found: &[u64], wanted: &[u64], timed: bool) -> &'static str {
    // The length of time is free, so it may be whichever axis is left over.
    let fixed = wanted.get(usize::from(timed)..).unwrap_or_default();
    let count = |dims: &[u64], len| dims.iter().filter(|&it| it == len).count();
    if found == wanted {
        "convert it with astype"
    } else if found.len() == wanted.len() && fixed.iter().all(|len| count(found, len) >= count(fixed, len)) {
        "its axes seem to be in another order; put them in this one with np.transpose"
    } else {
        "give it these axes in this order, or set the program's sizes with -D"
    }
}

/// One token's type and shape, as the dictionary that NumPy's headers hold.
pub(crate) fn describe(shape: &Shape) -> String {
    let Header { code, dims } = Header::describing(shape, None);
    let dims: String = dims.iter().map(|dim| format!("{dim}, ")).collect();
    format!("{{'descr': '{code}', 'fortran_order': False, 'shape': ({dims})}}")
}

impl Header {
    /// The header of a stream of so many `tokens`, or of a table.
    pub fn describing(shape: &Shape, tokens: Option<u64>) -> Header {
        let (code, paired) = code_of(shape.elem);
        let axes = shape.axes.iter().map(|axis| axis.len as u64);
        Header {
            code: code.into(),
            dims: tokens.into_iter().chain(axes).chain(paired.then_some(2)).collect(),
        }
    }

    /// The axes of one token in a file.
    pub fn token_dims(shape: &Shape) -> Vec<usize> {
        Header::describing(shape, None).dims.iter().map(|&dim| dim as usize).collect()
    }

    /// Also returns where the data starts, and how it is stored.
    pub fn read(mut file: &File) -> Result<(Header, u64, Storage), Problem> {
        let mut next = |count: usize| {
            let mut bytes = vec![0; count];
            match file.read_exact(&mut bytes) {
                Err(error) if error.kind() == std::io::ErrorKind::UnexpectedEof => {
                    Err(Problem::Malformed("it is too short"))
                }
                other => other.map(|()| bytes).map_err(Problem::Io),
            }
        };
        let width = match next(MAGIC.len() + 2)?.strip_prefix(MAGIC) {
            Some([1, _]) => 2,
            Some([2 | 3, _]) => 4,
            _ => return Err(Problem::Malformed("it starts with other bytes")),
        };
        let length = next(width)?.iter().rev().fold(0, |length, &byte| length << 8 | usize::from(byte));
        if length > LONGEST_TEXT {
            return Err(Problem::Malformed("its header is enormous"));
        }
        let text = next(length)?;
        let (header, storage) = Header::parse(&String::from_utf8_lossy(&text))
            .ok_or(Problem::Malformed("its header makes no sense"))?;
        Ok((header, (MAGIC.len() + 2 + width + length) as u64, storage))
    }

    /// Parses the dictionary, which SPEAD's descriptors have too. The code is made little-endian.
    pub fn parse(text: &str) -> Option<(Header, Storage)> {
        let text: String = text.split_whitespace().collect();
        let text = text.replace('"', "'");
        let storage = Storage {
            is_big_endian: text.contains("'descr':'>"),
            is_fortran_order: text.contains("'fortran_order':True"),
        };
        let between = |open, close| Some(text.split_once(open)?.1.split_once(close)?.0);
        let code = match between("'descr':'", '\'')?.as_bytes() {
            // Byte order means nothing for single bytes, and writers differ in what they put.
            [_, kind @ (b'i' | b'u'), b'1'] => format!("|{}1", *kind as char),
            [b'>' | b'=', rest @ ..] => format!("<{}", String::from_utf8_lossy(rest)),
            other => String::from_utf8_lossy(other).into(),
        };
        let dims = between("'shape':(", ')')?.split_terminator(',').map(|dim| dim.parse().ok());
        Some((Header { code, dims: dims.collect::<Option<_>>()? }, storage))
    }

    pub fn is_empty(&self) -> bool {
        self.dims.first() == Some(&0)
    }

    /// Checks that this is a stream of `shape`, and returns its length.
    pub fn stream_of(&self, shape: &Shape) -> Result<u64, Problem> {
        let tokens = self.dims.first().copied().unwrap_or(0);
        self.expect(&Header::describing(shape, Some(tokens)), shape, true).map(|()| tokens)
    }

    pub fn table_of(&self, shape: &Shape) -> Result<(), Problem> {
        self.expect(&Header::describing(shape, None), shape, false)
    }

    fn expect(&self, wanted: &Header, shape: &Shape, timed: bool) -> Result<(), Problem> {
        if self == wanted {
            return Ok(());
        }
        let time = timed.then(|| "time".to_string());
        let axes = shape.axes.iter().map(|axis| format!("{}={}", axis.name, axis.len));
        let pair = code_of(shape.elem).1.then(|| "2".to_string());
        let axes: Vec<_> = time.into_iter().chain(axes).chain(pair).collect();
        Err(Problem::Mismatch {
            found: format!("{} {:?}", type_name(&self.code), self.dims),
            expected: format!("{} [{}]", type_name(&wanted.code), axes.join(", ")),
            advice: advice(&self.dims, &wanted.dims, timed),
        })
    }

    /// As short as can be while leaving room for the first axis to grow.
    pub fn encode(&self) -> Vec<u8> {
        let digits = self.dims.first().map_or(0, |dim| dim.to_string().len());
        let length = (MAGIC.len() + 4 + self.text().len() - digits + GROWTH + 1).next_multiple_of(64);
        self.encode_in(length).expect("the length leaves room")
    }

    /// Exactly `length` bytes, if that is enough.
    pub fn encode_in(&self, length: usize) -> Option<Vec<u8>> {
        let text_length = u16::try_from(length.checked_sub(MAGIC.len() + 4)?).ok()?;
        let mut bytes = [MAGIC, &[1, 0], &text_length.to_le_bytes(), self.text().as_bytes()].concat();
        (bytes.len() < length).then(|| {
            bytes.resize(length - 1, b' ');
            bytes.push(b'\n');
            bytes
        })
    }

    fn text(&self) -> String {
        let dims: Vec<_> = self.dims.iter().map(u64::to_string).collect();
        let comma = if dims.len() == 1 { "," } else { "" };
        let (code, dims) = (&self.code, dims.join(", "));
        format!("{{'descr': '{code}', 'fortran_order': False, 'shape': ({dims}{comma}), }}")
    }
}

/// NumPy's code, and whether elements are pairs of it.
fn code_of(elem: Elem) -> (&'static str, bool) {
    match elem {
        Elem::I8 => ("|i1", false),
        Elem::I16 => ("<i2", false),
        Elem::I32 => ("<i4", false),
        Elem::I64 => ("<i8", false),
        Elem::U8 => ("|u1", false),
        Elem::U16 => ("<u2", false),
        Elem::U32 => ("<u4", false),
        Elem::U64 => ("<u8", false),
        Elem::F32 => ("<f4", false),
        Elem::F64 => ("<f8", false),
        Elem::Ci8 => ("|i1", true),
        Elem::Ci16 => ("<i2", true),
        Elem::Ci32 => ("<i4", true),
        Elem::Cf32 => ("<c8", false),
        Elem::Cf64 => ("<c16", false),
    }
}

/// What a NumPy user calls the type.
fn type_name(code: &str) -> String {
    let named = || {
        let kind = match code.get(1..2)? {
            "i" => "int",
            "u" => "uint",
            "f" => "float",
            "c" => "complex",
            _ => return None,
        };
        Some(format!("{kind}{}", u32::from(code.get(2..)?.parse::<u8>().ok()?) * 8))
    };
    named().unwrap_or_else(|| format!("'{code}'"))
}

/// Checks that `file` holds `tokens` tokens of `shape` from `start` on, and returns where they end.
pub fn data_end(file: &File, start: u64, shape: &Shape, tokens: u64) -> Result<u64, Problem> {
    let promised = tokens.saturating_mul(shape.bytes() as u64);
    let found = file.metadata()?.len().saturating_sub(start);
    if found < promised { Err(Problem::Truncated { promised, found }) } else { Ok(start + promised) }
}
