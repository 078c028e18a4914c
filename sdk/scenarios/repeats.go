package scenarios

// CartTools are the tools that testdata/repeats.json uses besides the shop's, for [StartShop].
const CartTools = `
[records.trolleys]

[tools.count_items]
records = "trolleys"
op = "get"
key = "{key}"

[tools.set_items]
records = "trolleys"
op = "put"
key = "{key}"
value = "value"

[tools.add_items]
records = "trolleys"
op = "add"
key = "{key}"
amount = "qty"

[tools.set_gifts]
records = "trolleys"
op = "put"
key = "{key}-gifts"
value = "value"
`
