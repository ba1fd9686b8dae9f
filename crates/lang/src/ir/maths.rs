//! Elementary functions that are called. The interpreter and compiled code call the very same ones, from the
//! `libm` crate, which is plain arithmetic and so gives the same bits on every processor.

use super::Scalar;

/// Every function takes two arguments, so that there is one way to call them. Most ignore the second.
type Function<T> = extern "C" fn(T, T) -> T;

macro_rules! maths {
    ($($variant:ident: $name:ident $single:ident ($($argument:ident),+);)*) => {
        #[derive(Clone, Copy, Debug, PartialEq, Eq)]
        pub enum Maths {
            $($variant),*
        }

        impl Maths {
            /// Each with its name and its number of arguments.
            pub const ALL: &[(Maths, &str, usize)] =
                &[$((Maths::$variant, stringify!($name), [$(stringify!($argument)),+].len())),*];

            fn functions(self) -> (Function<f32>, Function<f64>) {
                match self {
                    $(Maths::$variant => {
                        extern "C" fn single(x: f32, y: f32) -> f32 {
                            let [$($argument,)+ ..] = [x, y];
                            libm::$single($($argument),+)
                        }
                        extern "C" fn double(x: f64, y: f64) -> f64 {
                            let [$($argument,)+ ..] = [x, y];
                            libm::$name($($argument),+)
                        }
                        (single, double)
                    })*
                }
            }
        }
    };
}

maths! {
    Exp: exp expf (x);
    Log: log logf (x);
    Log2: log2 log2f (x);
    Log10: log10 log10f (x);
    Sin: sin sinf (x);
    Cos: cos cosf (x);
    Tan: tan tanf (x);
    Tanh: tanh tanhf (x);
    Asin: asin asinf (x);
    Acos: acos acosf (x);
    Atan: atan atanf (x);
    Hypot: hypot hypotf (x, y);
    Atan2: atan2 atan2f (y, x);
    Pow: pow powf (x, y);
}

impl Maths {
    pub fn apply(self, scalar: Scalar, x: f64, y: f64) -> f64 {
        let (single, double) = self.functions();
        if scalar == Scalar::F32 { single(x as f32, y as f32).into() } else { double(x, y) }
    }

    pub fn address(self, scalar: Scalar) -> usize {
        let (single, double) = self.functions();
        if scalar == Scalar::F32 { single as usize } else { double as usize }
    }
}
