//! The types of values. Any scalar travels as a `u64`: an integer extended by its sign, a float as its bits.

use std::fmt;

use retune_graph::Elem;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Scalar {
    Bool,
    I8,
    I16,
    I32,
    I64,
    U8,
    U16,
    U32,
    U64,
    F32,
    F64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Type {
    pub scalar: Scalar,
    pub complex: bool,
}

use Scalar::*;

impl Scalar {
    pub fn bytes(self) -> usize {
        match self {
            Bool | I8 | U8 => 1,
            I16 | U16 => 2,
            I32 | U32 | F32 => 4,
            I64 | U64 | F64 => 8,
        }
    }

    pub fn bits(self) -> u32 {
        self.bytes() as u32 * 8
    }

    pub fn is_float(self) -> bool {
        matches!(self, F32 | F64)
    }

    pub fn is_signed(self) -> bool {
        matches!(self, I8 | I16 | I32 | I64)
    }

    /// The least and greatest integer of the type.
    pub fn range(self) -> (i128, i128) {
        match self {
            Bool => (0, 1),
            _ if self.is_signed() => (-(1 << (self.bits() - 1)), (1 << (self.bits() - 1)) - 1),
            _ => (0, (1 << self.bits()) - 1),
        }
    }

    /// Drops the bits that the type has no room for.
    pub fn wrap(self, bits: u64) -> u64 {
        let spare = 64 - self.bits();
        if self.is_signed() { ((bits << spare) as i64 >> spare) as u64 } else { bits << spare >> spare }
    }

    pub fn integer(self, bits: u64) -> i128 {
        if self.is_signed() { (bits as i64).into() } else { bits.into() }
    }

    pub fn float(self, bits: u64) -> f64 {
        if self == F32 { f32::from_bits(bits as u32).into() } else { f64::from_bits(bits) }
    }

    pub fn float_bits(self, value: f64) -> u64 {
        if self == F32 { (value as f32).to_bits().into() } else { value.to_bits() }
    }

    /// The one NaN that is ever stored. Processors differ in which they make.
    pub fn nan(self) -> u64 {
        if self == F32 { 0x7fc0_0000 } else { 0x7ff8_0000_0000_0000 }
    }
}

const ELEMS: [(Elem, Scalar, bool); 15] = [
    (Elem::I8, I8, false),
    (Elem::I16, I16, false),
    (Elem::I32, I32, false),
    (Elem::I64, I64, false),
    (Elem::U8, U8, false),
    (Elem::U16, U16, false),
    (Elem::U32, U32, false),
    (Elem::U64, U64, false),
    (Elem::F32, F32, false),
    (Elem::F64, F64, false),
    (Elem::Ci8, I8, true),
    (Elem::Ci16, I16, true),
    (Elem::Ci32, I32, true),
    (Elem::Cf32, F32, true),
    (Elem::Cf64, F64, true),
];

impl Type {
    pub fn real(scalar: Scalar) -> Type {
        Type { scalar, complex: false }
    }

    /// The type that a name stands for, Python's own names included.
    pub fn named(name: &str) -> Option<Type> {
        match name {
            "bool" => Some(Type::real(Bool)),
            "int" => Some(Type::real(I64)),
            "float" => Some(Type::real(F64)),
            "complex" => Some(Type { scalar: F64, complex: true }),
            _ => Type::of_tokens().find(|ty| ty.to_string() == name),
        }
    }

    fn of_tokens() -> impl Iterator<Item = Type> {
        ELEMS.into_iter().map(|(_, scalar, complex)| Type { scalar, complex })
    }

    pub fn of(elem: Elem) -> Type {
        let (_, scalar, complex) =
            ELEMS.into_iter().find(|row| row.0 == elem).expect("every element has a type");
        Type { scalar, complex }
    }

    pub fn elem(self) -> Option<Elem> {
        ELEMS.into_iter().find(|row| (row.1, row.2) == (self.scalar, self.complex)).map(|row| row.0)
    }

    pub fn parts(self) -> usize {
        1 + usize::from(self.complex)
    }
}

impl fmt::Display for Type {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let scalar = format!("{:?}", self.scalar).to_lowercase();
        write!(f, "{}{scalar}", if self.complex { "c" } else { "" })
    }
}
