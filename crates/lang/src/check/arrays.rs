//! Arrays: indexing with its checks, lists, and `zeros`.

use std::rc::Rc;

use super::names::Value;
use super::numbers::Number;
use super::{Checked, Checker};
use crate::ir::Operator::{Guard, Less};
use crate::ir::{Access, Array, ArrayId, Home, Reg, Scalar, Step, Type};

/// In all the local arrays of one stage.
const MOST_LOCAL_ELEMENTS: usize = 1 << 18;

/// An array with some of its leading indices given.
#[derive(Clone, Debug, PartialEq)]
pub struct View {
    /// What messages call it.
    pub name: Rc<str>,
    pub array: ArrayId,
    pub index: Vec<Reg>,
}

impl Checker<'_> {
    pub(super) fn new_array(&mut self, name: &str, array: Array) -> View {
        if let Home::Constant(contents) = &array.home {
            self.allowance.keep(contents.len());
        }
        View { name: name.into(), array: self.b.array(array), index: vec![] }
    }

    /// The lengths of the dimensions that are still to be indexed.
    pub(super) fn dims(&self, view: &View) -> &[usize] {
        &self.b.body[view.array].dims[view.index.len()..]
    }

    fn element_type(&self, view: &View) -> Type {
        if self.truths.contains(&view.array) { Type::real(Scalar::Bool) } else { self.b.body[view.array].ty }
    }

    /// Gives the next index. Only a literal counts from the end, so that a slip in arithmetic is a fault.
    pub(super) fn index(&mut self, mut view: View, number: Number) -> Checked<View> {
        let name = &view.name;
        let Some(len) = self.dims(&view).first().map(|&len| len as i128) else {
            let help = "a stage works on one lane, so its independent axes take no index";
            return Err(self.error(format!("too many indices for `{name}`"), help));
        };
        let complaint = format!("index {{}} is out of range for `{name}`, whose length there is {len}");
        let index = match self.literal(number) {
            Some(at) if (-len..len).contains(&at) => self.b.constant(Scalar::I64, at.rem_euclid(len)),
            Some(at) => {
                let help =
                    "the first index of a read counts up to its `peek`, and of a write up to its `push`";
                return Err(self.error(complaint.replace("{}", &at.to_string()), help));
            }
            None => {
                let index = self.integer(number)?;
                let unsigned = self.b.convert(index, Scalar::U64);
                let (ok, zero) = (self.b.with(Less, unsigned, len), self.b.constant(Scalar::I64, 0));
                self.require(ok, &complaint, Some(number.re));
                let guarded = self.b.apply(Guard, &[ok, index, zero]);
                self.b.narrow(guarded, (0, len - 1))
            }
        };
        view.index.push(index);
        Ok(view)
    }

    /// The element, if every index has been given.
    pub(super) fn contents(&mut self, view: View) -> Value {
        if self.dims(&view).is_empty() { Value::Number(self.load(&view)) } else { Value::Array(view) }
    }

    pub(super) fn load(&mut self, view: &View) -> Number {
        let ty = self.b.body[view.array].ty;
        let parts: Vec<Reg> = (0..ty.parts()).map(|_| self.b.reg(ty.scalar)).collect();
        self.b.push(Step::Load(Access {
            array: view.array,
            index: view.index.clone(),
            parts: parts.clone(),
        }));
        let is_truth = self.truths.contains(&view.array);
        Number::of(
            parts.into_iter().map(|part| if is_truth { self.b.convert(part, Scalar::Bool) } else { part }),
        )
    }

    pub(super) fn store(&mut self, view: &View, number: Number) -> Checked<()> {
        let (array, name) = (&self.b.body[view.array], &view.name);
        if !array.is_writable() {
            return Err(
                self.error(format!("`{name}` cannot be changed"), "only writes, state and local arrays can")
            );
        }
        if !self.dims(view).is_empty() {
            let message = format!("`{name}` takes {} indices, not {}", array.dims.len(), view.index.len());
            return Err(self.error(message, "assign to one element at a time; a write's first index is time"));
        }
        let (held_as, number) = (array.ty.scalar, self.coerce(number, self.element_type(view))?);
        let parts = number.parts().map(|part| self.b.convert(part, held_as)).collect();
        self.b.push(Step::Store(Access { array: view.array, index: view.index.clone(), parts }));
        Ok(())
    }

    /// An annotation on an assignment cannot change the type of the array that it stores into.
    pub(super) fn expect_element_type(&self, view: &View, declared: Option<Type>) -> Checked<()> {
        let ty = self.element_type(view);
        match declared.filter(|&declared| declared != ty) {
            None => Ok(()),
            Some(other) => {
                let help = format!("remove the annotation; to convert the value, write `{other}(...)`");
                Err(self.error(format!("`{}` is already {ty}", view.name), help))
            }
        }
    }

    pub(super) fn zeros(&mut self, dims: Vec<usize>, ty: Type) -> Checked<View> {
        let locals = self.b.body.arrays.iter().filter(|array| array.home == Home::Local);
        let elements = dims.iter().fold(1, |product: usize, &len| product.saturating_mul(len));
        if elements > MOST_LOCAL_ELEMENTS - locals.map(Array::elements).sum::<usize>() {
            let message = format!("a stage's local arrays hold at most {MOST_LOCAL_ELEMENTS} elements");
            return Err(self.error(message, "work in the stage's write, or make an axis independent"));
        }
        if ty.elem().is_none() || dims.is_empty() {
            return Err(
                self.error(format!("there are no such arrays of {ty}"), "use a type that a token may have")
            );
        }
        let view = self.new_array("a local array", Array { home: Home::Local, ty, dims });
        self.b.push(Step::Clear(view.array));
        self.turns = self.turns.saturating_add(elements as u64);
        Ok(view)
    }

    /// A list outside any function is a constant. One inside is a fresh local array.
    pub(super) fn list(&mut self, items: &[Number]) -> Checked<View> {
        if items.is_empty() {
            return Err(self.error(
                "a list cannot be empty or grow",
                "in a function write `zeros(8, f32)`, and outside one `[f(i) for i in range(8)]`",
            ));
        }
        let ty = self.common_type(items)?;
        let items = items.iter().map(|&item| self.coerce(item, ty)).collect::<Checked<Vec<_>>>()?;
        let bits = items.iter().flat_map(|item| item.parts()).map(|part| self.b.body[part].constant);
        let is_global = self.callers.is_empty() && ty.elem().is_some();
        if let Some(bits) = bits.collect::<Option<Vec<u64>>>().filter(|_| is_global) {
            let home = Home::Constant(bits.into_iter().flat_map(u64::to_le_bytes).collect());
            return Ok(self.new_array("a list", Array { home, ty, dims: vec![items.len()] }));
        }
        let view = self.zeros(vec![items.len()], ty)?;
        for (at, item) in items.into_iter().enumerate() {
            let index = vec![self.b.constant(Scalar::I64, at as i128)];
            self.store(&View { index, ..view.clone() }, item)?;
        }
        Ok(view)
    }

    /// A length or a rate, which must be known before the stage runs.
    pub(super) fn count(&self, value: Value) -> Checked<usize> {
        let number = self.number(value)?;
        match self.b.known(self.real(number)?) {
            Some(count @ 1..=0x4000_0000) => Ok(count as usize),
            Some(count) => Err(self.error(format!("expected a count, not {count}"), "use 1 to 2**30")),
            None => {
                Err(self
                    .error("expected a constant integer", "use literals, `len` and the stage's arguments"))
            }
        }
    }
}
