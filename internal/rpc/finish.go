package rpc

// Finish is a Callback that ends the call of r with the outcome of another.
func (r Reply) Finish(response []byte, err error) {
	if err != nil {
		r.Fail(err)
	} else {
		r.Send(response)
	}
}
